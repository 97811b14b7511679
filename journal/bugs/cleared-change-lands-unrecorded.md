# A clear change landed after it had left the record

**Found by** the model tester `gate2` (find 2).

**How it showed.** A report, a resync or an undo replaced a change during its install. Its `confirm` passed, and a change that looped with it was `clear`.

**Cause.** A resync or an undo ended it at once, and its confirmation then altered nothing.

**Fix.** After a resync it keeps the rest of its time. Its confirmation makes a switch with no source blind. After an undo, it makes the inverse need evidence, or the switch blind if the inverse was clear already. A new leader does not know of that last case. A proxy's reports are exempt, since it orders them with its installs.

**Test.** `fleet/installs/evidence.rs`.

**Cost.** A sender that settles its own install by a resync holds up others for up to 30 s. One that reports over its change and only then confirms must resync.
