# A restore forgot a loss in a VRF that the backup lacked

**Found by** the model tester `operator1`.

**How it showed.** With the resyncs before the repeated edit, the page of a lost rack ended for good.

**Cause.** Debts of unknown VRFs were dropped at the last resync.

**Fix.** They are kept by the VRF's name, and are owed again once an edit adds it.

**Test.** `a_loss_in_a_vrf_that_the_backup_lacks_pages_once_that_is_added_again` in `paging/copies.rs`.

**Cost.** The alert is still resolved between the last resync and that edit. After the edit it fires until the VRF's tables show the prefix delivered.
