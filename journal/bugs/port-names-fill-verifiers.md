# Ports that kept getting new names filled the verifiers

**Found by** the model tester `shards`.

**How it showed.** With always 20,000 routes, a verifier grew from 140 MiB to 2 GiB in 280,000 names.

**Cause.** A set of ports was a bitmap from port 0, and numbers are never used again. So each rule took a bit for every name that its switch had ever had.

**Fix.** A bitmap begins at its lowest port. After 600,000 names the script's verifier has gone from 111 to 133 MiB.

**Not taken.** Using numbers again. The proof, the peers' wiring and snapshots all hold them.

**Tests.** In `crates/tables/src/mask.rs`.

The names themselves stay until the replica is built again, [which it now is](replica-keeps-what-it-no-longer-needs.md). Until then, a set with both an old port and a new one spans all between.

**Cost.** A set takes 8 bytes more. We didn't measure the speed.
