# The last resync after a restore overruled newer changes

**Found by** the model tester `operator1`.

**How it showed.** It resolved the page of a fault that had once been expected, and paged one that was expected anew. A fault that was expected since the backup paged at its own switch's resync.

**Cause.** The lost log's acceptances were added when the copy came, which is too early, since a sweep drops those that its tables don't show. They were added again at the last resync, whatever had happened between.

**Fix.** They are kept aside, and each is accepted once a first resync brings its fault. None is taken for a root cause that another change has opened since the restore. An acceptance of the backup is outdated only until it ends, and only if the copy lacks it.

**Test.** The two `the_last_resync_…`, and `what_was_expected_since_the_backup_does_not_page_when_a_resync_shows_it` in `paging/copies.rs`.

**Cost.** The pages hold the acceptances twice for a day, or until the resyncs.
