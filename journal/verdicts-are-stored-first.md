# Every verdict is stored before it is told

A model developer wrote this.

## The problem

The leader used to give a verdict as soon as the shards had answered, and store it a few milliseconds later. If it died between, the next leader had the step judged again.
That gives the same result unless a search gives up, and whether one does depends on the replica's past. [A test showed it](bugs/given-verdict-becomes-too-complex.md): one replica cleared a step
with no work, having watched an ACL being respelled, and a rebuilt one ran out of budget. So `safe` could come back as `too_complex`, which breaks the promise `Repeat`.

## Can the round be saved?

The usual wait has a p99 of 9 ms against a target of 10, so we first looked for a design with no further round of the log. All of these were worked through on paper.

Take a new leader whose replicas give up on an inherited step. Two pasts leave it the same log: one in which a replica cleared the step and the client was told, and one in which nobody could decide it.
In the first it must repeat the verdict. So unless the log tells the two apart, it must decide the step in both, or never answer.

| option | why it lost |
|---|---|
| No budget for inherited steps | One that really is too complex then never ends. `watch` and pages wait for it, and after a million more steps so does everything. Some limits bound memory, and a panic has no budget to lift |
| The same, but log which steps are slow, and give those a budget | It only narrows the window: a hard step in a leader's last milliseconds is still unmarked |
| Tell early only what any replica can decide cheaply | No replica can know that. Zones and heights depend on history, and so do the marks that a search starts from. A proof from the tables alone would have to be chosen afresh for each step |
| Rebuild the first replica exactly | It would take every step since that replica's load, which retention drops |
| Let gateways or verifiers remember | They store nothing, and all may lose power together |
| Judge before the commit, and log both at once | Sound, and it would shorten the path. But replicas would have to take steps back at every failover. That is a redesign of the feeds, for a round that has no speed work |
| **Store first** | Chosen |

## How it is kept cheap

- **Verdicts share the next batch's sync.** Under load the log is always busy, so they add no round of their own, and wait for one that was coming. They go alone if the log is idle, or after 1 ms.
- **Up to four entries are under way,** as with batches, so distance between log nodes doesn't bound the rate.
- **A gated change costs nothing more.** It is judged before it is placed, so its verdict follows it into the same sync.
- **They are stored out of order.** A safe verdict behind a slow step is an exception of a few bytes, which the ledger could already hold. No stored format changed.
- An acknowledgement now waits 5 ms for its verdict, and not 2, so that it is still seldom sent.

## What went

The margin that every search kept to its limits (`was_near_a_limit`), the special case for verifiers of two releases, and the leader's part in `history`, which now reads only the ledger.

## Tests

`cluster/tests/fleet/near_limits.rs`: a verdict that was far from any limit stays when the next replicas can decide nothing, and every verdict that a gateway is told is in the ledger, with one shard stuck.
The engine's expected failure is deleted, since replicas may now differ.
