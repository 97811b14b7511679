# An upgrade kept a mended outage critical

**Found by** the model tester `operator9` (find 4), in a fix of the third session.

**How it showed.** A translated address had always discarded one source. Its server's outage paged on 0.7.0, and was mended after the upgrade. The address stayed critical.

**Cause.** The first sweep after 0.7.0's made a debt of each firing alert's destinations, for all their headers. The source that was never delivered couldn't pay it.

**Fix.** That debt is only for the other fields of the header by which the alert fired.

**Test.** `but_not_the_sources_that_it_has_always_dropped` in `crates/faults/tests/tracking/paging/drains.rs`.

**Cost.** Such an outage is paid when that header is delivered. Others that stay lost everywhere are then only a warning.
