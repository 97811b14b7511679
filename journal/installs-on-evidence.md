# `clear` rests on evidence, and only the leader weighs it

## The problem

Release 0.8.0 had four known ways to a wrong `clear`, or to a loop that nobody saw. A model reviewer ran the first, and the others had tests that expected their failure.

1. A sender that died between its verdict and its first wait looked like one that never confirms. After 30 s its change counted as installed.
2. An installed change was undone while a later one of its rule was pending, and then that one was too. The second inverse went ahead whatever failed.
3. An agent asked the leader who was waiting, and then confirmed a value that its router had already. A first wait could come in between.
4. An agent's confirmation had no date, so the leader guessed one: 100 ms before it, or a second in a burst. A new leader knew nothing of changes that had ended.

## Who will confirm

| option | |
|---|---|
| **A submission says `will_confirm`** (chosen) | It is stored in the change, so no failover can come between the two, and an undo can read it long afterwards |
| Every gated change needs evidence, unless its sender opts out | Safest, but each existing `submit --if-safe && install` would leave a change overdue for good. A filter overlaps everything, so one such pipeline would stop every `deploy` |
| Refuse a wait that wasn't announced | It breaks every sender that follows the earlier manual |
| Learn it from a sender's earlier waits | Without TLS all senders have one name, and a first deploy has no past |

Only the first was built. The manual's recipe has always named a lineage for its later `wait`, `confirm` and `undo`. So the command takes a gated submission with a lineage to say so too, and unchanged copies of the recipe are safe.

A sender that hasn't said so gets 250 ms for its first wait. The plan was to delete that constant. Without it an agent ends a reasserted change within about 20 ms, so such a sender would be told `not_pending`, gate again, and never finish. It now bears only on progress: a later wait is never told `clear` wrongly.

### No fix: a sender that hasn't said so, and dies before its first wait

It has sent just what a sender sends that installs at once and never confirms: one submission. The cluster can tell the two apart by nothing, and must either clear those behind or hold them for good.
The second sort asked for a verdict alone, and is promised that time ends its change. The first can say so.

### No fix: the lines of an atomic step

An atomic step asks that only the states before and after it be compared. No order of its lines need be safe, so there may be none to tell its senders. Lines that waited for each other in file order would be `clear` into states that nobody has judged.
A sender that can't install them at once has `plan`, which finds an order, or says that there is none.

## Inverses

The inverse of a pending change goes ahead although a change that it counted on fails. Otherwise two overlapping inverses set each other's inverses back for ever. That is sound only while it leads back to a state that was judged.
So each pending change now has one `State`: how far it has come, and what its switch may have meanwhile (`Before`). That replaces seven booleans.

`cluster/tests/fleet/installs/random.rs` drove the design. Its judge now also holds the inverses that go ahead to a cut, and its senders crash at every stage. Each row is 16 long runs for each sort of sender.

| try | result |
|---|---|
| Refuse any undo while a later change of its rule is pending (the plan) | Not built. It deadlocks a failed install with the change that waits behind it, and refuses the undos of senders that never wait for 30 s |
| The undo waits for later changes that somebody will confirm. Any other inverse of unknown values is set back like a gated change | Senders that hadn't said `will_confirm` undid each other's inverses without end, from seeds 0 and 4 |
| The same, but such an inverse can't be undone | 8 of 16 runs needed an operator |
| The inverse of an inverse remembers which of its two sides was judged | 2 to 4 of 16, and a new find: an inverse went ahead to the value of an earlier change that then failed. The record ended up without what the switch had. 0.8.0 has that too |
| Set that inverse back | Two chains of undos on one rule never ended |
| **The failed change's inverse takes its place. One that goes ahead outwaits an overdue change** (chosen) | None of 16. None of 120 either for three sorts of sender. The fourth says `--not-installed` even of what it has confirmed, and needed one |

With changes of two rules, a failed change's inverse may cover only a part of the later inverse. That one then needs an operator: in 13 of 64 long runs and 24 of 1,024 short ones, of senders that undo one change in eight before they wait for it.

Since every verdict is stored before it is told, controllers that gate again with no pause are set back more often: 1.57 times for each install, from 1.30 (32 seeds). With a pause it is 0.40. [A tester found the cause](finds/installs14/FINDS.md), and the old bound is an expected failure.

The wrong guess was that chains of undos are rare. They came from telling an inverse `gate_again` behind an overdue change, after which its sender dutifully undid it.

## Agents

An agent no longer asks who is waiting before it counts a value that its router has already. It says two things: that the record has the router's values up to some `seq`, and, one by one, which installs it has seen. The first ends no change whose sender may still install it.
To let the first end every change that isn't clear, and the sender the rest, would have been simpler. But a sender that leaves its confirmation to the agent would then hold others up for 30 s.

The date goes in the progress report, as `installed_us`. A dated confirmation of each change would race with that report, and can't date a filter that the router installs under its own ids.
Times within twice the clock error count as simultaneous, or a shut would make its far end's report `unchecked` whenever that was read first.

Each checkpoint has the times of the last 64 changes that ended, and one entry that stands for all earlier ones. So a new leader still knows what a report has overtaken, even one that comes later. Storing the overtaken reports instead would miss those.

## Left as it was

`InstallTable::deny_from` still visits changes that have been set back already. The gate's `pending.rs` and the agent's mirror still keep their own lists of pending values, though neither now decides what is `clear`.
