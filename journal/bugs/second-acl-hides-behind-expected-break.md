# An expected break of an intent excused a later ACL

**Found by** the model tester `pages` (find 5).

**How it showed.** One change denied two ports. The alert ended when the witness's was mended.

**Cause.** Only the witness was followed, and spoke for its class.

**Fix.** The first and last header of each filter that an unsafe step altered are followed too. A repair of just both ends of one filter's range still ends the alert.

**Test.** `each_port_that_a_mistake_denies_pages_beside_an_expected_break` in `crates/faults/tests/tracking/paging/expects.rs`.

**Cost.** Two more headers to replay for each such filter, within the same budget.
