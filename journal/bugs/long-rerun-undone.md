# A long file that was run again with no key was called `undone`

- **Found by** a model, reading the code.
- **It showed** for a file of 17,000 lines whose last replaced all the others.
- **Cause.** Each copy waits for the line that replaced it, but a call with 16,384 unanswered lines isn't read. And the wait ended after 2 s, however steadily the file was coming.
- **Fix.** Past 4,096 such copies, further ones are called held, which takes them out of the call's window. The 2 s count from the submission's last copy.
- **Test.** `a_long_file_passes_again_although_its_sender_leaves_only_some_lines_unanswered`, in `cluster`.
- **Cost.** Such a rerun gets `Hold`s. The limits on held lines and unread verdicts still bound how far apart the two lines may be. A key has no such bound.
