# A storm of long witnesses filled verifiers and the leader

**Found by** the model tester `stalls`.

**How it showed.** 128,000 routes that loop round a ring of 100 switches took each verifier to about 2 GiB, and the leader to 1.2.

**Cause.** Every limit counted steps and their own bytes. A witness can be a thousand times as large, and comes after its step has been let in.

**Fix.** A replica takes no further feed while it has 50,000 unstored hops, counting those that its open steps are likely to bring. Entries of verdicts and
standbys' feeds count hops too. While a gateway's messages queue up, the leader doesn't tell replicas that more is stored.

A plain stop would deadlock, since an alarm is weighed at a later position before it is stored. So after each second in which nothing is stored, a replica takes as much again.

**Tests.** `witnesses_come_no_faster_than_they_are_stored_and_yet_all_come` and `nor_than_gateways_take_them` in `crates/cluster/tests/fleet/slow_steps.rs`.

The leader's tracker also decoded all the witnesses of a round at once. It now reads 1,024 steps' at a time. No test shows that. In one run each, the leader passed 1 GiB after 61 s
without it, and was at 702 MiB after 69 s with it, when the script ended.

A gateway still passed 1 GiB. [That had other causes](storm-fills-gateways.md).

**Cost.** Thousands of alarms behind one slow step, or beside a paused gateway, now come at about 5,000 a second for each shard.
