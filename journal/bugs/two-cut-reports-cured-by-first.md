# One report mended any number of refused ones with no readable `seq`

- **Found by** the model tester `warden`.
- **It showed** with two quoted `seq`s. Once the first was mended the switch was trusted, and the gate recorded a loop.
- **Cause.** Such a refusal followed all reports that had come, but wasn't counted among them.
- **Fix.** Each is counted. The leader knows one that is sent again by its text and its id, so a retry counts once.
- **Test.** `each_report_with_an_unreadable_seq_needs_one_of_its_own_however_often_it_is_sent`.
- **Cost.** A retry that is garbled otherwise, or has another id, or comes to a new leader in a new call, counts anew. The switch then needs one more report, or a resync, and `status` gives the `seq`. `Refused` has a digest.
- **Open, made by this fix** (`garbled-file-sent-twice-stays-blind`, found by the model tester `sentry`). A garbled file that is sent to two leaders, or again with its lines shifted, counts twice. The guessed `seq` then bars a resync below it, and the switch stays blind. No fix has been tried. Test: `known_issue_a_resync_mends_a_garbled_file_that_was_sent_to_two_leaders`.
- **Open** (`same-garbled-text-counts-once`, by `sentry` too). Equal text counts as a retry even with another report between, so the switch is trusted one report too early, and the gate recorded a loop. No fix has been tried. Asking for a resync after any second garbled report might mend both. Test: `known_issue_two_garbled_reports_with_one_text_count_as_two_if_another_came_between`.
