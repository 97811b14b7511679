# After a restore, old verifiers were awaited and elections didn't show

**Found by** the model tester `upkeep` (restore-renamed-never-whole, restore-freezes-term-metric).

| how it showed | cause | fix |
|---|---|---|
| The manual's wait for a whole cluster never ended | Verifiers that only the backup's shard map named stayed listed as down | One that isn't in the cluster file, is never heard and has no replica is forgotten |
| `HopcheckElections` couldn't fire | A restored term is near 2^63, and a metric is a double | `log_term` counts from the last restore |

**Test.** `after_a_restore_verifiers_that_the_cluster_lacks_are_forgotten`. **Cost:** none.
