# An old lag lengthened every wait

**Found by** the model tester `time`.

**How it showed.** Most sources lagged by 20 s and died. One silent source then held a timed change up for 20 s.

**Cause.** No wait began past the time that the sources had reached, which stands still while most are silent.

**Fix.** Waits go by the sources that still report. Ageing and expiry still go by the old time.

**Tests.** `the_lag_of_sources_that_have_fallen_silent_lengthens_no_wait`, in `crates/order/tests/cluster_time.rs`.

**Cost.** If a backlog pauses for over a second beside prompt sources, the rest of it comes as late reports.
