# A restore retired a verifier again, and a retirement could go unlogged

Found by the model tester `operator2` (restore-retires-verifier-again, and a lead). 09f60b3 has both.

| it showed as | cause | fix | test |
|---|---|---|---|
| A backup from between `verifier retire` and the verifier's stop retired it again, long after it had rejoined. With no other left, nothing was judged | The restored map's `retiring` was taken as it stood | The map says when a retired verifier last ran, from the retirement's first entry on, so a later process is a new verifier. A restore drops a retirement with no such time, as all of 09f60b3's are | `a_backup_from_while_a_verifier_was_being_emptied_does_not_retire_its_successor` |
| The retirement of a verifier with no replicas was answered before it was logged, and during a load it was never logged | The map was logged at the next upkeep, and only if it had shards | The call logs the map itself | `a_retirement_is_logged_before_it_is_done_though_the_verifier_has_no_replicas` |

Dropping every retirement at a restore would be simpler, but would give work to a verifier that its operator was told can be stopped.

**Cost.** The map is also logged once a second while a verifier is being emptied. After a backup of 09f60b3 is restored, a retirement that was under way must be ordered again.
