# A retired verifier got work again, and one replica counted as redundant

**Found by** the model testers `ledger` (retired-verifier-comes-back) and `upkeep` (retired-verifier-listed-again, redundant-short-of-replicas).

| how it showed | cause | fix | test |
|---|---|---|---|
| After a failover, a retired verifier that the cluster file lacks ran replicas again | The new leader didn't await it, so forgot it before it could connect | It awaits the retiring ones too | `a_retired_verifier_that_is_slow_to_reach_the_next_leader_stays_retired` |
| One that was retired and stopped was listed as down again after a failover | The next leader had read the cluster file before it was edited | The map ends with the names of those that have left | `a_verifier_that_was_retired_and_stopped_is_not_awaited_by_the_next_leader` |
| With `replicas = 2` and one verifier, `status` said `redundant` | It asked for no more replicas than there were verifiers | It asks for all | `one_replica_of_two_is_not_redundant` |

**Not mended.** One that is stopped only while no leader runs stays retired when it is back (`upkeep`, retired-verifier-never-returns). Its test is expected to fail.

**Cost.** A cluster with fewer verifiers than `replicas` is never `redundant`.
