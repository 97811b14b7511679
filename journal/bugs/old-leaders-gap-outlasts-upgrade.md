# A false `safe` of 0.7.0 outlasted the upgrade

**Found by** the model tester `operator4`.

**How it showed.** The verifiers were upgraded first. With every node upgraded, the gate still recorded a change that `check` calls `unknown`.

**Cause.** A leader of 0.7.0 could keep a followed switch's route from a shard. The new verifiers' replicas kept that gap, and nothing built them again.

**Fix.** A replica that follows a switch is built again when a leader of its own release succeeds one of another. Its forks and snapshots go with it.

**Test.** `crates/hopcheck/tests/cli/old_leader.rs`, in which a relay alters the leader's version. It shows the rebuild. The gap itself takes 0.7.0, so only the tester's script shows that.

**Cost.** In such a network, if verifiers are upgraded first, verdicts wait for a rebuild at that failover.
