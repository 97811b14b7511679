# A retired verifier got work again, and one replica counted as redundant

**Found by** the model testers `ledger` (retired-verifier-comes-back) and `upkeep` (retired-verifier-listed-again, redundant-short-of-replicas).

| how it showed | cause | fix | test |
|---|---|---|---|
| After a failover, a retired verifier that the cluster file lacks ran replicas again | The new leader didn't await it, so forgot it before it could connect | It awaits the retiring ones too | `a_retired_verifier_that_is_slow_to_reach_the_next_leader_stays_retired` |
| One that was retired and stopped was listed as down again after a failover | The next leader had read the cluster file before it was edited | The map ends with the names of those that have left | `a_verifier_that_was_retired_and_stopped_is_not_awaited_by_the_next_leader` |
| With `replicas = 2` and one verifier, `status` said `redundant` | It asked for no more replicas than there were verifiers | It asks for all | `one_replica_of_two_is_not_redundant` |
| One that was stopped only while no leader ran stayed retired (`upkeep`, retired-verifier-never-returns) | Only a leader that ran for all of the 4 s saw how long it was away | The map says when it was last known to run. A process that started 4 s later is a new verifier. Both times are by the verifier's clock | `a_retired_verifier_that_was_stopped_while_there_was_no_leader_may_join_again` |

Nobody can know when in an outage of the log a verifier stopped. It counts as stopped from the outage's beginning, since the manual promises only that it may join again.

**Cost.** A cluster with fewer verifiers than `replicas` is never `redundant`. The map is logged once a second while a retired verifier still runs.
