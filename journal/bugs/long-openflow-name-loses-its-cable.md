# A long OpenFlow port name lost its cable

**Found by** the model tester `imports`.

**How it showed.** A loop over two patch ports was reported as a delivery.

**Cause.** OpenFlow cuts names to 15 bytes, so the declared cable was attached to a port that doesn't exist.

**Fix.** A long name is matched by its first 15 bytes. If several ports fit, the import is refused, and names the form with a port's number.
A cable to a name that fits no port still only gets a note, since a deleted port looks the same.

**Tests.** `crates/feeds/tests/feeds/openflow.rs`.

**Cost.** An ambiguous `cabling.json` has to be edited.
