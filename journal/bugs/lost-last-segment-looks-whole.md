# A log whose last segment was emptied or deleted started as whole

**Found by** the model tester `power`.

**How it showed.** A sole log node served a shortened log, and the gate passed a real loop.

**Cause.** A sealed segment with no successor is also what a crash leaves, so it proved nothing.

**Fix.** Once the next segment's opening is synced, and before any record goes there, the old one gets a second seal. Two seals with no successor are damage.

**Tests.** `damaged_starts` in the simulation's `disks`, and `a_missing_segment_is_damage`. The test of flipped bits now leaves out the second seal, which a crash may tear, and which holds no data.

**Tried.** Writing the opening before a single seal was considered. But 0.7.0 calls an opening behind an unsealed segment damage, and that is how a lost tail is found.

**Cost.** Two more syncs for each segment of 8 MiB. Release 0.7.0 stops reading at the first seal, so it opens these folders.
