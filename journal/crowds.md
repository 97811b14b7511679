# Crowds of close changes

## The problem

With more than eight close changes on a header, each was moved alone, and only a counter in `status` said so. The contract has no such
exception: a fault that was new in true order and lasted is reported. Say that nine switches are mended and then a tenth breaks, so that a
standing inconsistency clears and returns, while by the clocks it never clears. No single move finds that. Nor does it if only four changes
matter, and 40 harmless ones upstream push them over the limit. Both are tests now.

Three more limits weren't even counted: the search for an order in which a finding lasts, the other headers that it follows, and the trimming
of close changes under rewrites.

## What a crowd is made of

I printed every set of rivals in 2 s of a full-size wave with clocks 100 ms apart. Of 24,755 sets, 3,378 had ten or more. In a sample of 40 of
those, the step's packets could come to at most four of the rivals in all but one. The rest were upstream, and only counted
because one filter at the prefix's home kept them all from being inert.

## The options

| option | outcome |
|---|---|
| Try the rivals below a step first, and stop if it is idle with each choice | Built. It is exact, and leaves most of those sets with 8 cuts or fewer |
| Drop the rivals that are idle on every cut, by the same test | Built. It is refused where a rule that delivers may come or go, since an idle step may move the losses of an unwanted header |
| Prove whole stretches idle by induction from the destination | Not built. It needs an order among the switches, and the sets below were small enough without it |
| List only the cuts that `seq` and the clocks allow | Built. Twelve changes by two switches are 49 cuts, not 4,096 |
| Skip a cell whose only narrow rivals are inert | Built. A broad step had been tried against the same broad rivals in hundreds of cells |
| Answer `unknown` | Not allowed: a change with no new finding on its cut is `safe`, and the crowd may come after the verdict |
| Audit the headers, as for a report that is too old | Not built. It would blame every standing fault under a hot prefix on a harmless change, and a false alarm halts a deploy |
| A line in `watch` that names the change | Built, for every limit |

So the promise still has an exception, as it must, but it is never silent. In the random traces an `unchecked` line excuses no miss.

## A late finding that no true state had

About one dense random trace in 4,000 failed with a phantom, always a late finding for a loop. The contract promises a late finding's witnesses
only "up to the clock error", and [it can promise no more](close-changes.md#what-can-be-promised). So the test was wrong. It now excuses a late finding only if
the from-scratch checker confirms three things: the clocks, `seq` and `after` allow its cut with its cause last; it is new there; and in some
allowed order it stands for four times the clock error. A verdict is never excused, and `bench` and the promise check excuse nothing.
