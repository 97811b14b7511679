# Two empty disks of five could outvote a full one

**Found by** the model tester `power`, by reading.

**How it showed.** A unit test shows a floor below the entry that only the full disk still has.

**Cause.** A starting node did without a full disk if enough others could write, and counted empty ones among them.

**Fix.** It does so only if the full and the lost disks together are no quorum.

**Tests.** `nor_can_five_do_without_a_full_disk_if_two_others_are_lost` in `rejoin/tests.rs`.

**Cost.** The log then waits for room.
