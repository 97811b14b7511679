# Pages from what is owed

This is the verifiers' half of the paging design: the sweep. [Samples and alerts](samples-and-alerts.md) has the leader's half.

## The problem

An audit leaves out an address that nothing delivers, and knows nothing of `expect`. So 0.6.0 recovered both facts by taking old changes back in dry runs, in about 4,900 lines. Each fix there had exceptions, and a third of the later finds were made by fixes
(rows L35 to L63). A model reviewer proposed storing the two facts instead, and had tried only the stand-in: an unlinked transit switch that delivers what is owed, so that the unchanged engine lists its losses.

## What was built, and where it left the proposal

| question | options | chosen, and why |
|---|---|---|
| Where does a sweep run? | The leader has the ledger at hand, but claims need whole tables of the switches that changed, and each "ask again" would rebuild the shards' copies | All on the verifiers, from a log node's history. The leader encodes a question and joins answers. Its peak stayed within 23 MiB of that after loading |
| At which position? | Where the question meets the feed, as audits are | At one that it names. Otherwise a claim lost between asking and answering ends an alert for a moment (L46 again) |
| How are lost claims found? | Compare all claims at two positions, and count routes set in between | Follow each step on its own switch. The last loss decides, and whatever is claimed at the end is paid. No step needs other switches' claims, and the result doesn't depend on when sweeps run |
| Is a tunnel or a NAT a claim? | As proposed, yes | It *relays*. It pays no debt, and its end is owed only if the verdict shows a loss. Otherwise a host behind a tunnel is never owed, and cleaning up a dead NAT pages for ever |
| What retires a debt? | Any later `expect` that covers it | Only a withdrawn route, on the switch that owes it or with an `expect` no wider than the lost route. Otherwise one rack's `clear` with a blanket `expect` ends every other rack's alert. Ports and filters need no retirement: acceptances cover them while they last |
| When does a retirement end? | When the very rule returns | When that switch leads on by a route as long. A group that is filled later counts, and a resync that repeats an empty group doesn't (L60, L61) |
| How is an `expect` remembered? | (a) Without a root cause: no inheritance is needed, but a blanket `expect` hides everything. (b) By auditing before and after each step: exact, but every port flap costs an audit of all that is accepted. (c) From witnesses, as proposed: one ask for each expected prefix, and a mended header stays accepted beside its siblings | (d) Replay one header for each class, up to a budget, and generalise as in (c) only past it. It is exact in small cases, which the model test needs |
| Does an acceptance outlive its prefix? | Dropping all that no audit lists makes an expected null route page after each drain. Keeping all leaves an entry for every retired prefix | A rule that drops stays accepted. A missing route stays only while it counts |

Only the chosen options were built. The others lost on paper, against the old scenes.

## Costs

`experiments/sweep-costs`, at `--scale 0.02`, in the test profile, on a machine with a load of 80. Times are the verifier's processor seconds. The wave has 40,000 changes.

| shape | rules | audit | sweep of the base | sweep after the wave | verifier's peak, before and after | faults added to the base |
|---|---|---|---|---|---|---|
| larkspur | 1.2 M | 2.0 to 2.4 | 2.7 | 4.8 | 197, 200 MiB | 0 |
| overlay | 1.3 M | 5.9 to 7.8 | 7.4 | 8.4 | 219, 237 MiB | 0 |
| backhaul | 1.1 M | 0.6 to 0.8 | 0.8 | 2.3 | 148, 171 MiB | 0 |
| anycast | 0.9 M | 10.5 | 11.5 | not measured | 156 MiB | 0 |

Full size wasn't measured, nor what sweeps add to verdicts' waits: the machine was too busy for that. Each step that still owes something costs two narrow audits in every sweep, so thousands of separate debts would make sweeps slow.
A sweep holds its shard's unread steps, encoded, and the plain tables of the switches that they concern.

## The model test

The model keeps a debt and a set of meant causes for each of nine headers, and asks the oracle where packets go. `paging/sweeps.rs` holds each header's unexcused causes equal to the model's after every sweep, with random shard cuts. `paging/alerts.rs` does so for what a webhook hears.
The model's rules are the sweep's, written a second time by the same author. So it checks ranges, classes, shards and timing, and only the scenes check the rules.

| found by | what was wrong |
|---|---|
| sweeps, seed 797 | A cause that one header inherited was accepted for classes which no step had touched. And a link's address counted as undelivered because its audit was silent |
| alerts, 5 seeds of the first 60 | A sample that took over an earlier one's age also took its entry, found nothing there, and paged 10 s late |
| alerts, seeds 2, 34 and 56 | An alert ended when another root cause took over a destination that it had stopped naming |
| alerts, seed 261 | A brief loop of a prefix that had long been owed paged at once |
| alerts, seeds 51, 66 and 222 | A new root cause joined an old alert with no page, because its witness had been failing since that alert's step, or its prefix held one that was owed |
| a restore after each history, 12 of 1,600 | A backup's acceptance outlived the lost log, in which that fault had ended and come back unexpected. Now the newest record wins once the switches have resynced |
| 0.6.0's test of random networks, seed 86 | One header spoke for its class, although a filter told its ports apart. A verdict's witness now takes its filters' headers out of an acceptance |
| the same, seeds 936, 1030 and 1358 | An `agree` intent was listed and never paged: its sample was replayed from one entry |
| the same, seeds 2460 and 2876 | A blanket `expect` excused an older fault by giving it another cause |

**Wrong guess:** that equality with the model would be enough. The sweep met it at the first run, with one failing seed in 1,300. But its nine headers differ only in their destination and it has no intents, so three missed pages were left for the older, looser test.
Of that test's first 4,000 seeds two still fail. In 1574 an expected shut retires the prefix, as meant. 3194 isn't explained: a finding goes on while its cause ends up accepted. The test also no longer asks a page for a loss whose address has since been denied wherever it was delivered (seeds 179 and 1045).

Two things in the judge of alerts are weaker than equality. An alert may speak for causes that its text doesn't show, since one change has one alert. And a header needn't stay covered across a change of its cause if no audit names it:
the engine's `addresses` leave out some prefixes that hold a link's address (seeds 271, 277 and 359). Its alert then ends, and another begins after `--after`.

Of 1,000 fresh histories (seeds 400 to 649 in four mixes) six failed. In 564 the sweep left out a filter's fault whose witness was another's, which is mended. In 476, 489, 535 and 615 an alert ended up to `--after` before the next began,
because it had stopped naming a destination that a younger cause or debt had taken over. An outage now remembers what it has named, which mends all but 535, where a debt's one fault doesn't name it. In 529 a restore forgot the debt of a link's address that another switch had delivered. Both were [mended later](alerts-follow-destinations.md).

## Local prefixes

One function, `LocalPrefixes::overruling`, now says which declarations hold against a route, for audits and for sweeps. The oracle has its own copy.

- **L51.** A summary yields only to declarations of a /24 or /64 or narrower.
- **L52.** A link's subnet that both ends declare holds against any route.
- **L67 and R57.** A link's declaration is void while its switch routes that subnet out of an edge port. R57 asked for more: that it count only while a linked port has the subnet. But a removed link's port is just a port that the network lacks,
  and so is a container bridge, which the agent declares in the same way (R58). Tables can't tell them apart, and no hosts of the network are on either.

## Reference

The details that the manual leaves out, as of 413c3f24.

### Sweeps

A sweep is an audit that knows two things more: what is owed, and what was expected. A verifier makes it for each shard, on a copy, and gives way to verdicts. It learns both from the steps since the last sweep,
which [retention](../docs/storage.md#retention) keeps for it unless they pass `max_mib`.

### What is owed

An audit takes an address that nothing delivers for unused space. A switch **claims** an address if its longest route for it, or a filter that names it, delivers it or leaves by a live edge port.
When the last switch stops claiming it, the address is **owed**. A sweep counts its losses as if something delivered it, and gives all that one change lost one alert of each kind.

| | |
|---|---|
| Also owed | What was translated, tunnelled or leaked to another VRF, if the verdict of the change that ended that shows a loss. The witness of any such verdict. A switch's lost route to a declared loopback |
| Not owed | What the change expected to lose, or replaced by a `deny`. A link's subnet. A route that only stood in for an unmodelled one ([now only a summary's unused part](claims-under-unmodelled-routes.md)) |
| Paid | When a switch claims it, or it is delivered and none of its packets is lost. A filter that brings back some ports pays only for those. What is denied everywhere is silent, but still owed |
| Retired by a waiver | If that is granted after the page, while the loss stands, and names no more than the lost prefix |
| Retired by a later `expect` | If its change withdraws the route on the switch that lost it. On another switch the `expect` must name no more than the route that was lost. It is owed again once those switches send it on as before |

A sweep also counts addresses that are translated or tunnelled now, or that a filter keeps their own switch from delivering. If no verdict has reported such a loss, it may never have worked, so it is only a `warning`.
A loss goes on counting if the address's own switch comes to deny it by a filter. For that a sweep remembers where losses stand, or assumes that they do everywhere if one has too many prefixes to list.
So during an outage, a new deny can also bring a `warning` for packets that were lost and denied all along.

### What was expected

An `expect` covers the root causes that its change brings, for the headers that the change moves. Each is **accepted** until it ends for that header, so the same fault pages if it comes back.

- An accepted cause hands that on to one that takes its place with no new finding, as when a dead route is withdrawn.
- A [blanket `expect`](../docs/security.md#blanket-expects) doesn't cover an older fault that its change only gives another cause.
- A change that sends more traffic into an accepted fault, or enlarges an accepted loop, and doesn't expect that, suspends the acceptance until all that it added is gone.
- A change that only enlarges or shrinks a loop which nobody expected doesn't excuse it. What it added is accepted once the unexpected loop is gone.
- A null route stays accepted while its prefix is down. A missing route stays so only while it counts.

A sweep works this out by replaying one header for each group of addresses that all rules treat alike. It replays 20,000 groups divided by the number of switches, and at least 16. Past that, one header speaks for all that the same `expect` covered and the same
change moved.

Some of those headers may have had the same root cause before the change. So the sweep audits the tables as they were then, and leaves those headers out. It has audits for some thousands of such prefixes in each shard, and fewer if many filters divide them. What it hasn't cleared by then isn't accepted, and pages.
