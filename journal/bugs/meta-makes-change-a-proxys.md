# A sender's own `meta` made its change a proxy's

**Found by** the model tester `fixes7` (find 6).

**How it showed.** A clear change had `{"controller": "192.0.2.5:6653"}`. A proxy's resync ended it while it was being installed, and a change that looped with it was clear.

**Cause.** The gate told a proxy's writes by that key, which any controller may well use.

**Fix.** The proxy marks its gated writes with `"proxy": "write"`, and the manual reserves that key. Its resync settles only those, and only if they have its own credential.

**Tests.** `a_proxys_resync_ends_its_own_clear_change_and_leaves_anothers_its_time` and the next, in `fleet/installs/evidence.rs`.

**Cost.** A clear write of an earlier release's proxy keeps the rest of its 30 s after a resync. Without TLS, a sender that copies the mark is still believed.
