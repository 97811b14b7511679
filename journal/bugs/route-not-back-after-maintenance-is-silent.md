# A route that wasn't back after maintenance was silent

**Found by** the model tester `pages` (find 24).

**How it showed.** A spine withdrew a rack during an expected shut, and never routed it again.

**Cause.** A cause that took over from an accepted one stayed accepted for as long as it stood.

**Fix.** If it took over while the header was delivered nowhere, that ends once the header is delivered again.

**Test.** `a_route_that_is_not_back_after_an_expected_shut_pages` in `crates/faults/tests/tracking/paging/expects.rs`.

**Cost.** The stored record has a field `provisional`, which 0.7.0 passes over.
