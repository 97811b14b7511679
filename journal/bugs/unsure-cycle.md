# A late finding can show a cycle that never existed (open: no fix is possible)

- **Found by** the random traces of `hopcheck-truth`, in about one dense trace of 4,000.
- **It shows** as a late finding with `unsure_cycle`, whose cycle only another order of close changes has.
- **Cause.** The loop lasts while its cycle changes, and which cycle came first turns on an order that the clocks leave open.
- **Why it isn't only suspected.** The same reports fit two truths within the clock error. In one the loop was new and stood for over four times that error, so it must be a late finding. In the other its cycle never existed.
  The service's answer follows from the reports, so it is a miss in the first or a phantom in the second. The promise is of witnesses that existed *up to the clock error*, which allows the second and not the first.
  So the finding stays, and says that its cycle is unsure. [Leaving it out](../silent-switches.md#cycles-that-only-another-order-has) was tried, and missed a real loop.
- **Tests.** `the_same_reports_fit_a_truth_that_needs_such_a_finding_and_one_that_lacks_its_cycle` in `truth/tests/time/random.rs` finds both truths for one run of the service, that of seed 23002701. The one after it is expected to fail.
