# A new port counted as up for up to 40 s

**Found by** the model tester `proxy`.

**How it showed.** After an edit added a link whose port had been down all along, `enforce` moved traffic onto it.

**Cause.** The proxy reported only the ports of its copy of the network, which it renewed each 30 s, and looked at each 10 s.

**Fix.** It reports every interface that gNMI tells of, so the state is in the record before the edit. A port that it lists for the first time is always set, since an earlier proxy may have left it down. It learns of edits as agents do, ten times a second.
**Left:** for about a tenth of a second after an edit, a new port that gNMI has never told of counts as up, and a new VRF's lookups are missing.

**Tests.** The first two of `ports.rs`, under `crates/hopcheck/tests/cli/proxy`.

**Cost.** A change for each flap of an interface that is no port, and ten small questions a second.
