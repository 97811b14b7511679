# Traffic that was sent into an expected null route fell silent

**Found by** the model tester `pages` (find 6).

**How it showed.** A leaf was sent into that and a new black hole. The alert ended with the new one.

**Cause.** A new root cause was taken to explain all new findings.

**Fix.** A trail keeps the entries' losses that nobody expected. One that has only accepted causes left suspends those.

**Tried first.** Keeping nothing, and suspending when an entry moves from an unexpected cause to an accepted one. The new judge showed a needless page (seed 56): the entry had only come back to its expected loss.

**Test.** `traffic_that_comes_to_an_expected_null_route_by_way_of_another_fault_pages` in `crates/faults/tests/tracking/paging/expects.rs`.

**Cost.** The stored record has a field `strays`, which 0.7.0 passes over.
