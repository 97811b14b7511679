# A save or a commit in an outage died with its proxy

**Found by** the model tester `proxy3`.

**How it showed.** After a commit the switch stayed unmodelled for good, and `enforce` refused the commit that would have ended that. After a save, the staged and empty tables were trusted.

**Cause.** Only the record told the next proxy, and it had missed the call.

**Fix.** The proxy also notes it in a file, a save before it is forwarded. The file and the rule each have a time, and the later wins, which covers a restore and a proxy that has moved. A save that the record has had counts only after a restore: the model tester `time5` showed an old note outlasting a commit through a standby (`an_old_note_does_not_outlast_a_commit_through_another_proxy`). `enforce` only observes the commit of a pipeline that was saved under `observe`. We tried to gate it, but the verdict was `unknown` even with an `expect`, since the old tables are unmodelled. The rule names the way out for a switch that dropped its saved pipeline, which P4Runtime cannot show.

**Test.** `and_knows_of_a_save_that_the_cluster_never_heard_of`, `a_pipeline_that_is_committed_in_an_outage_does_not_stay_staged` and `enforcing_does_not_keep_a_saved_pipeline_from_being_committed` in `crates/hopcheck/tests/cli/proxy`.

**Cost.** A small file for each such switch. A proxy that cannot write it warns, and has only the record.
