# Looking back before an alert ends

Two wrong pages were left after [past the bounds of a sweep](past-the-bounds-of-a-sweep.md).

## Seed 706

In one random history an alert had stopped firing in two runs of five, and never when that seed ran alone.

**Wrong guesses:** hash order, and an audit's estimate going by the clock. The engine reads no clock.
Sixty runs of the seed alone, four at a time, printed two different histories, 53 and 7 times. Every seventh seed has a ledger that retains nothing,
and the ledger applied retention on its own threads. So the step to blame was sometimes gone.

On dc644cf1, where it was first seen, 12 runs of 100 failed. Without that step's verdict, nothing showed that the address had ever worked, so the alert was only a warning.
And a warning then ended as soon as its fault became graver. That was seed 963's bug, which ba1521c1 had mended since.

These tests now use a ledger without threads, and four runs of 40 seeds printed the same bytes. Seed 706 then keeps its step, so a scene in `paging::many` takes its place. It fails with 963's bug put back.

## Some ports of an unnamed prefix

An alert names up to 32 destinations for each shard. Before it ends, it asks whether a new root cause stands on one that was broken before.
It asked with one header for each prefix, and so missed an old fault of one port. By reading, the same held for one host.

| option | ruling |
|---|---|
| Audit the earlier tables on the leader | On paper. That loads most ACLs, for seconds, in the round that also fires new pages |
| Keep every destination of an alert | On paper. A dead pod has hundreds of causes with a million classes each |
| Let a large alert wait for any new cause to page or end | On paper. Its end would come up to `--after` late for an unrelated fault |
| **The alert waits for one more sweep, which audits those prefixes as they were** | Built (`sweep/lookback.rs`) |

In doubt the alert goes on: if the new cause's list is cut short too, if retention has dropped the tables, or if they are too complex.
A prefix that is listed less its longer routes is audited whole, as it already was matched whole against named destinations.
