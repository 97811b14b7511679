# A verdict that was given became `too_complex` after a failover

- **Found by** a model tester (`meter`: `given-verdict-becomes-too-complex`).
- **It showed** when the leader and the verifiers died just after a verdict within 1% of a limit. Sent again, the change was `too_complex`.
- **Cause.** The verdict was given before it was stored, and work is counted on a replica's caches.
- **Fix.** A replica says when a step used over a quarter of any limit. The leader stores that verdict before it gives it, also at the gate.
- **Test.** `cluster/tests/fleet/near_limits.rs`.
- **Not chosen.** Wider limits for steps that a new leader inherits: a replica that survives may have given up on the step already. Storing every verdict first, which makes each wait for the slowest shard.
- **Cost.** Such a verdict waits for the earlier ones and for one more round of the log. A judgement between nodes has one more optional field, which isn't stored.
- **Left.** The margin is no proof. A step that one replica's charts clear, and that costs a rebuilt replica its whole budget, would still change. We have no such case.
