# A lost resync ended a blind spot that the backup had

**Found by** the model tester `operator4` (find 6).

**How it showed.** A late copy of a timed resync made its switch trusted after a restore.

**Cause.** It was held against the start of the older blind spot.

**Fix.** The restore's time is kept apart from each blind spot's start, behind the value `gate.owed`, where earlier releases pass over it.
A first fix started every blind spot anew. That altered what a backup says of them, and was undone.

**Test.** `so_it_does_if_the_switch_was_blind_before` and `so_it_does_after_a_failover` in `fleet/gate_blind.rs`.

**Cost.** None.
