# The `expect` of an undone change still retired its prefix

**Found by** the model tester `clients3` (find 7).

**How it showed.** A rack's port failed while its withdrawal was pending. That was called off, and nothing paged.

**Cause.** Nothing remembered what an uninstalled change had given up.

**Fix.** Sweeps keep that while the change is pending. Its retraction owes it again, unless another change of that switch expected the loss too.

**Test.** `the_expect_of_a_withdrawal_that_is_called_off_retires_nothing` in `crates/faults/tests/tracking/paging/uninstalled.rs`.

**Cost.** The stored record has a field `given_up`, which 0.7.0 passes over.
