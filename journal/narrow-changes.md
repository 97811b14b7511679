# The slow few among narrow changes

The figures of the first two sections are thread CPU time in one engine that holds all of full-size `larkspur`, over 3 s of the wave, on a machine at
load 60 to 110. Compare them with each other only.

## The problem

The median narrow change took under 0.1 ms, but a p99 of 10 ms leaves room for only about 0.6% of changes above 1 ms.
Grouping the verdicts by the shortcuts that each took showed a few groups with most of the time.

| group | cause | change | before | after |
|---|---|---|---|---|
| A host's `deliver` route at its rack (21 changes) | The sketch couldn't clear it, so the whole network was walked exactly | The precise sketch fences only the atoms that a filter meets, and clears it | 114 ms each | 37 ms |
| A filter that makes an inconsistency | Every entry was sketched before a header was tried | Try one header from nearby entries first | 35 ms | 5.2 ms |
| A route that loops | Likewise | Likewise | 6.2 ms | 3.3 ms |
| A route that loses packets | Likewise | Likewise | 6.5 ms | 4.0 ms |
| A new group, at worst | Emptying the cache of fans freed a box for each | Key the fans by hash | 44.5 ms | 0.5 ms |
| All safe routes, in total | | | 9,051 ms | 5,895 ms |
| All safe filters, in total | | | 4,420 ms | 3,852 ms |

On `peer`, comparing only the switches that have a rule for a sparse class took a default route's insertion from 10.9 ms to
3.1 ms.

## What didn't help

One guess was that a whole sketch waits mostly for cache misses on the switches' fans. Loading them all in a loop of their own, so
that the misses overlap, gave no gain that could be told from noise, and was taken out.

## From 153 µs to 21

These figures are wall time in `experiments/step-costs`: one engine, full-size `larkspur`, 5 to 10 s of the wave with no broad
changes, on a machine at load 40 to 90. Runs differ by a third for that reason alone.

At the start the mean was 153 µs. Routes took about 40% of it, in a walk of 400 switches each and a look at every class
inside the prefix. I worked out on paper a standing label for each switch and prefix that would avoid both. The
[charts](broad-changes.md) were being built for broad changes at the same time and are the same idea, so there is one of them.
They took the mean from 105 µs to 39. The rest went as follows.

| group | cause | change | before | after |
|---|---|---|---|---|
| A deny on an edge port | Each list of the switch was sorted, indexed and outlined again | An edited copy shares the old list, and its outline follows from the one edit | 352 µs | 66 µs |
| A filter that redirects | The same, and then a walk | The same | 548 µs | 175 µs |
| The same, with charts | The list's toll was worked out again | It passes to a list that differs only after its last deny | 127 to 158 µs | 95 to 103 µs |
| A host's `deliver` at its rack | Two pods' policies deny something inside the fence, so each of their switches got its own variable, and a precise sketch of all entries followed | For one address, a variable for just the entries that name it | 24 ms | about 6 ms |
| The same | It still walked from every entry | Only from upstream of those switches | | 1.5 ms |
| An unsafe route | The first entry found upstream was a border, with the whole network below it. Then the other two kinds were ruled out from every entry | Try peers with entries first. Hold the address against its chart, with its unfit routes as defects of its own | 3.9 ms | 0.43 to 0.63 ms |
| One prefix changed on all switches | Each change sketched the three or four faulty hosts inside the prefix | The chart clears those too, if the ports that came or went lead past no fault but the home's | 383 µs, and 55 with charts | 28 µs, but 1.3 ms for 79 of 5,963 |

On `mesh` the mean went from 148 µs to 18, and the hot prefix takes 6 µs a change.

### Wrong guesses

- I guessed at five reasons why a rough sketch couldn't clear a host's `deliver`, and none was right. Printing the doors
  that kept their variable showed it in one run.
- A filter that doesn't fit a chart first made a *shade*: its own `dst` was treated like a misfit, so that the rest of the
  region stayed clear. It worked, with the mean at 33 µs. But defects had meanwhile learnt which matches they matter to, which
  covers more, so shades were never landed.
- Searching eight places a round in the leaves, so that cache misses overlap, was meant to halve the searches. The two
  searches of a look-up stayed at 16% of a route's time, and that of a switch's column went from 7.7% to 6.1%. That is within
  the noise of this machine.
- Which switches deny an address inside the fence was first worked out whenever its home was faulty, even for the change
  that made it so. That was a third of the time of unsafe changes.

## What is left

- A route that its chart clears takes 9 to 14 µs, and those are 60% of the time. Nearly half of that is writing it to the store, and
  most of the rest is waiting for the chart, the heads' tree and the ports' names.
- A filter takes 35 to 100 µs. It copies the list's index and its outline, and two or three passes go over the switch's ports.
- A change that makes an address deliverable again where its chart can't vouch for it, such as the end of a handover that
  looped, still walks from every entry, at up to 8 ms. About 2 in 10,000 changes do.
- Listing the switches that deny an address inside the fence reads every list, which takes 1 to 2 ms on `mesh`. An index of
  those denies by prefix would avoid it, for about 10 MB a copy by my estimate.
