# Debts through a restore

Two wrong pages were known by reading. Tests reproduced both: `paging::unswept` and `paging::resyncs`.

## The log is lost between a page and the next sweep

Only a sweep worked out what a step had lost, and a verdict pages up to two minutes sooner. In between, an alert carried just its witness's destinations, and none for a loop.

| option | |
|---|---|
| Page only after a sweep | Pages would be a minute late |
| Ask the shards for the account alone | The page would depend on the verifiers, or the gap would only be shorter |
| Carry the step's routes | It misses ports and `clear`, and names prefixes that were never delivered |
| The leader keeps the sweep's own account for the switches behind the alert, before it pages | Built (`sweep/ahead.rs`) |

It reads those switches' steps since the last sweep, so a prefix that was dropped and then looped is covered too.
**The cost:** tables are stored by prefix, so if an edge port or a `clear` is among those steps, that page waits for one pass over all routes. This wasn't measured at full size.

## An `expect` before the last resync

The lost log's debts were taken over twice: at once, and after the resyncs, since restored tables may still claim what was lost. The second time undid whatever had retired them in between. A waiver was undone in the same way.
The test showed another path to it. A switch's first resync shows the old loss as a new one, which no earlier `expect` could retire.

Now sweeps note the expected withdrawals and the waivers since the restore (`sweep/restored.rs`), and apply them to inherited debts whenever those come.
A first resync makes no debt for what the lost log owed. A second resync does, and so does any ordinary change: eight histories hold that side.

Keeping the inherited debts in a second account would need no notes, but it lost on paper: an Alertmanager or an old disk can turn up after the `expect`.
The notes last for a day, or until the resyncs. Of those that meet no known debt, 1,024 are kept. Past either bound, a late copy pages again.
