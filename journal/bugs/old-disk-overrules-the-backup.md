# An old disk's copy of the pages overruled the backup

**Found by** the model tester `operator1`.

**How it showed.** A log node that had been down since before the backup returned. An `expect` that had ended silenced a page, and a retired prefix paged again.

**Cause.** Every copy counted as the backup's future.

**Fix.** A record of the pages names its log, and notes how far it had got when it left each earlier one. A copy that is no further, in position or in time, is passed over. The outbox does the like.

**Test.** The two `a_copy_from_before_the_backup_…` in `paging/copies.rs`. `only_a_copy_from_before_the_backup_is_known_already` in `faults/src/alerts/tests.rs`.

**Cost.** New fields in both records, which 0.7.0 passes over. By reading, of two copies that are both newer than the backup, the older still brings its debts if it comes first.
