# A proxy's resync ended another sender's clear change

**Found by** the model tester `connect6` (find 1).

**How it showed.** A change was clear, and its install under way. The proxy resynced that switch, an opposing change was clear at once, and the two looped.

**Cause.** A proxy's reports were exempt from [the rule for clear changes](cleared-change-lands-unrecorded.md), since it orders them with its installs. It knows nothing of others' installs.

**Fix.** The exemption holds only for changes that a proxy has gated too. One whose step a new leader lacks counts as another's.

**Test.** `a_proxys_resync_ends_its_own_clear_change_and_leaves_anothers_its_time` in `fleet/installs/evidence.rs`.

**Cost.** Such a change holds up those behind it for the rest of its time, as after any other resync.
