# A round robin with one bad gateway hung clients

**Found by** the model tester `clients3` (find 9).

**How it showed.** `submit` hung behind a balancer with no health check.

**Cause.** The client dialled two connections at once and needed both, and always got one of each.

**Fix.** It keeps the good one, and dials only the other again.

**Test.** `tests/cli/upkeep/balancer.rs`.

**Cost.** None.
