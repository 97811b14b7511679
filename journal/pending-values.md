# The agent reports, and names nothing

## The problem

Under 0.6.0 the record of a switch could run any number of gated steps ahead of its router, under a controller's ids, priorities and groups.
The agent guessed which kernel rule was which, and which step the router had come to. Some twenty known issues were such guesses going wrong
(R23, R24, R26 to R28, R34 to R38, R49, R51 to R54), and each fix had brought others. Four of 12 seeds of a tester's random gated filters failed.

The missing invariant: **the record is the router's own tables, plus at most one pending value for each key, and only the router names its rules.**
The design came from a model reviewer, on paper. This page says what building it changed. The gate's half is in docs/gate-design.md.

## What was decided

| question | chosen | the others, which were weighed and not built |
|---|---|---|
| How does the agent know what the record has? | It doesn't keep it. A report is the router's write, less what confirms a pending value | A second copy of the tables, diffed after each reading, as before. That copy was cloned for every gated change |
| What mends a refusal? | A lone report is sent again as it was. Anything else brings a resync | A difference from the record, which needs that copy. A resync for every collision, which is all of a large router's routes each time |
| When does it read the record? | Before every lone report | Only once a controller has been seen. Then a controller's first install collides, blinds the switch and takes a `seq` |
| When may a burst follow its first report? | Once the leader has that, and the `seq` is found free | On its acknowledgement, which waits for every switch with an earlier burst, one by one. With no lone report at all, by closing the gate first: that takes a second round trip for every lone change, and a promise that can be taken back, so progress reports would need an order |
| When is it quiet? | At the first idle tick with every report acknowledged | With reports still under way. That opens the gate no sooner, and a reading would have to tell its own reports from others' |
| Which value stands under the doubt after a restart? | The gated one | The router's. That is less code, but a fault that the missing install leaves would then never get a firm verdict |

## Where the paper design was changed

- **A gated value that the router has already** causes no event, so nothing would free its key for 10 s. The agent now looks at the switch's last `seq` at the pace of its other polls.
- **Filters that follow the routes** change with no change of the rules. That must end a pending proposal, which was worked out beside the old ones, but not a deny on top.
- **Two denies that are installed by two commands.** The first ends the wait for both, and the second's id then has no rule to overlap yet. So ended denies are remembered for another `--install-within-s`.
- **A deny that was installed while no agent ran** can't be told from one that wasn't. It stays under its doubt, and its end isn't flagged.
- **A progress report counts queued reports too.** An agent that was killed amid a burst left the gate waiting for a `seq` that the next agent might not reach for long. A claim now resets that. It was found by reading.
- **A barrier didn't wait for the look-up that refuses a used `seq`,** so "the leader has it" wasn't enough by itself. Hence the look-up of the last `seq` after it.

## Numbers

Four routers in namespaces, each with an agent, and a cluster on the same 4 cores, in the dev profile, on a busy machine. One run each, so differences of a few milliseconds mean nothing.

| | 0.6.0 | now |
|---|---|---|
| Behind after 10,000 routes in 10 s, beside a controller | 74 s | 0.06 s |
| A lone route to its verdict, median of 200, with no controller | 25 ms | 24 ms |
| The same beside a controller | 24 ms | 25 ms |
| A new rule to its verdict beside 400 gated denies, median of 9 | 126 ms | 91 ms |
| Lines in the agent, without its test files | 6,392 | 5,567 |

The reading before each lone report doesn't show, since the report waits for the other switches' progress anyway. It is one more request to the leader for each burst, which wasn't measured with thousands of agents.
About 830 lines went, where the paper had promised about 1,170.

A wrong guess: the first two measurements showed no lag for 0.6.0. With one agent no report waits for another's progress. And the gated change had one route, so the old agent took it for its own report, and never saw a controller.

## The tests

- `cli/agent/installs`: two routers with agents, with gated routes, ports, denies and proposals, installs that are prompt, slow, late, partial, wrong or missing, own writes, bursts, killed agents and failovers.
  Every cut must be a state that the router had, in order, but for gated values. After each wait the record must be the dump, and real packets must end where `trace` says.
  74 runs of a seed passed as the test grew, 41 of them with proposals. 2,373 changes were gated, of which 78% passed, and no trace after a wait was `unknown`.
  Most of the rest had a `seq` that the agent had just used, or wrote a pending key. The floor is a half.
- `reporter/tests/random.rs`: the reporter alone, in any order with a gate and a wire, for 200 seeds. It reaches the collisions that real routers seldom do.

The tester's failing seeds weren't kept, so they couldn't be run again. The first test draws the same kinds of change. Both tests passed at their first run, so each was also shown a planted bug, in which any write of a pending key confirms it.
The second caught it. The first didn't on its three usual seeds: a wrong install was rare, and a later burst or resync covered it up. It now draws those, and looks at once, and catches the bug on its first seed.

## What it costs

- A router that never pauses for 10 ms keeps the gate closed for its switch.
- `installed` is one number. A change that is never installed holds back second writes of later keys too, until its deadline.
- Installing a filter usually takes a `seq`, since the router's ids replace the gated ones.
