# A second restore silenced a page

**Found by** the model tester `operator1`.

**How it showed.** Monday's backup was restored by mistake, and then Tuesday's, whose lost rack stopped paging. A recovery before the resyncs brought back an `expect` that had ended.

**Cause.** Copies were ranked by when they were swept, and the short-lived log had swept old tables a moment ago.

**Fix.** A copy whose log lacks steps that the restore kept adds only its own new and inherited debts. Any other's acceptances are taken less those that it knew to be outdated.

**Test.** `an_older_backup_that_was_restored_first_silences_nothing` and `a_second_restore_before_the_resyncs_keeps_what_the_first_had_learnt` in `paging/copies.rs`.

**Cost.** What only such a log expected paged, until [a later fix](second-restore-pages-expected-fault.md).
