# `proxy --simulate` emptied real switches' records

**Found by** the model helper who checked release 0.7.0.

**How it showed.** Run against a real cluster, it resynced each switch to a simulated one's empty tables.

**Cause.** Nothing told a trial cluster from a real one.

**Fix.** A simulating proxy's changes have `"simulated": true` in their `meta`. It starts only if each switch has no rules, or such a change as its last.

**Tests.** `trials.rs`, under `crates/hopcheck/tests/cli/proxy`.

**Cost.** A trial on a base that has those switches' rules must clear them first. The Python tests now do.
