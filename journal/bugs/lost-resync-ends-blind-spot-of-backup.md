# A lost resync ended a blind spot that the backup had

**Found by** the model tester `operator4` (find 6).

**How it showed.** A late copy of a timed resync made its switch trusted after a restore.

**Cause.** It was held against the start of the older blind spot.

**Fix.** A restore starts every blind spot anew.

**Test.** `so_it_does_if_the_switch_was_blind_before` in `fleet/gate_blind.rs`.

**Cost.** None.
