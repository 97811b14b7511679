# A second restore forgot what had been expected

**Found by** the model tester `operator6`. It came with [an earlier fix](second-restore-silences-lost-rack.md).

**How it showed.** Monday's backup was restored and resynced by mistake, and then Tuesday's. What was expected on Wednesday paged for good.

**Cause.** Wednesday's copies were handed to the short-lived log and deleted. Its own copy forks before Tuesday, so only its debts were taken. Likewise, a log that was given up before its resyncs outdated the acceptances that its tables had yet to show.

**Fix.** Such a copy's acceptances count if its log had taken over a record as new as the backup's, and had resynced. It ends one of the backup's only if that root cause stood unexpectedly in it, since it may lack a switch or a VRF. A copy from before the resyncs also hands on the acceptances that it had kept aside.

**Test.** `a_mistaken_restore_hands_on_what_was_expected_since_the_right_backup` and `so_does_a_restore_whose_tables_have_yet_to_show_it` in `paging/copies.rs`.

**Cost.** The pages' record has the JSON field `unexpected`, which 0.7.0 passes over. What such a log itself expected still pages if it had no copy that new, or was given up before its last resync.
