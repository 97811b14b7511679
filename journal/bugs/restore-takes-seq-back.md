# After a restore an agent vouched for the backup's tables

- **Found by** a model tester (`operator2`: `restore-resync-phantom`, `restore-deposes-agent`, `restore-old-report-over-resync`, `restore-long-outage-blinds-for-good`).
- **It showed** as a firm `unsafe` for a loop that never existed, and as agents that exited, deposed by their own dead forerunners. The second came with the fix that gave a switch one owner.
  A report that was held was also applied over the resync later, and the gate then recorded a loop.
- **Cause.** The agent took its `seq` back to the restored log's. Its progress reports then said that nothing had happened since, and old claims looked new.
- **Fix.** It keeps its `seq`, so the resync skips the lost changes and what is held. A held report makes it look at once whether the log has lost some.
- **Test.** `the_resync_skips_the_lost_changes_and_has_their_local_prefixes`.
- **Cost.** A fault that a resync brings after a restore may only be suspected, until the other switches have resynced.
- **A tester's find in the fix** (`pilot`: `lost-edit-old-report`, `lost-edit-deposes-agent`). If the restore lost an edit, the agent started afresh and forgot its `seq`. It now carries that over (`the_resync_skips_the_lost_changes_also_if_an_edit_was_lost`).
