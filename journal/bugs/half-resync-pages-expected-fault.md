# Slow resyncs made an expected fault page

**Found by** the model tester `operator6`.

**How it showed.** A prefix that was newer than the backup had an expected null route. With resyncs spread over more than `--after`, it paged for good.

**Cause.** The early resyncs opened a held phantom, which went on as the null route. The lost log's acceptances were applied only to samples.

**Fix.** In a sweep that reads a first resync, no alert goes on as a root cause that the lost log had accepted. That is sampled, and so judged in the one place. A finding that dates from the backup counts there like one that a resync brought.

**Test.** `an_outage_from_before_a_resync_does_not_go_on_as_the_expected_fault_that_it_shows` in `paging/copies.rs`.

**Cost.** If an unexpected change brings just that cause in the same sweep, the older alert ends, and the new one pages after `--after`.
