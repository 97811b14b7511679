# A verdict that was given became `too_complex` after a failover

- **Found by** a model tester (`meter`: `given-verdict-becomes-too-complex`).
- **It showed** when the leader and the verifiers died just after a verdict within 1% of a limit. Sent again, the change was `too_complex`.
- **Cause.** The verdict was given before it was stored, and work is counted on a replica's caches.
- **Fix.** A replica says when a step used over a quarter of any limit. The leader stores that verdict before it gives it, also at the gate.
- **Test.** `cluster/tests/fleet/near_limits.rs`.
- **Not chosen.** Wider limits for steps that a new leader inherits: a replica that survives may have given up on the step already. Storing every verdict first, which makes each wait for the slowest shard.
- **Cost.** Such a verdict waits for the earlier ones and for one more round of the log. A judgement between nodes has one more optional field, which isn't stored.
- **Left.** The margin is no proof. A step that one replica's charts clear, and that costs a rebuilt replica its whole budget, would still change. We have no such case.

## What is left (K83)

The model developer `engine` has since made such a case: `known_issue_a_step_that_one_replica_clears…` in `engine/tests/limits.rs`, which is expected to fail.
One replica saw a pathological ACL respelled line by line, and so knows that it is like its twin. It clears a step with no search. One that loads the same tables can't tell, and its search runs out.
The test lowers two limits, and the same wasn't shown on a cluster.

No margin can mend that, since the first replica does no work at all. These were weighed, and none was built:

| way | why not |
|---|---|
| A proof that depends only on the tables | Each step would have to choose zones and heights afresh |
| No limit for the steps that a new leader inherits | One that really is too complex would stop its shard for good |
| Store first whenever a verdict rests on the proof's history | Nearly all do |
| Log that each verdict was given, out of order, before giving it | It would mend it. It takes a new kind of entry, and one more round of the log for every verdict |

The last was built for 0.9.0, with no new kind of entry: see [Every verdict is stored before it is told](../verdicts-are-stored-first.md).
