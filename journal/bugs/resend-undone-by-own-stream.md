# A line that its own stream had undone passed when it was sent again alone

- **Found by** a model tester (`copies`: `resend-undone-by-own-stream`).
- **It showed** as `safe` and exit status 0 for a line that would now loop.
- **Cause.** Every later line of the first submission was excused, so that a whole file can be run again. Nothing checked that those lines were sent again too.
- **Fix.** Under the same key or attempt they are excused as before. In another submission, the copy waits for the last line that undid it, and has `"undone": true` unless that follows it.
- **Not chosen.** Never excusing them, which fails the rerun of any file that adds a route and later removes it. Waiting for the end of the input, which hangs a controller that waits for each answer.
- **Test.** `a_gated_line_that_its_own_submission_has_undone_passes_again_only_ahead_of_the_undoing`, of the command.
- **Cost.** Such a line alone is answered after 2 s. A rerun with no key says `undone` if it pauses for 2 s between the two lines. `gate.keyed-lines` now has every gated step, and `gate.submissions` is gone.
