# Reviews by a reader who wrote none of it

[What is left](#left) of all four is at the end.

## At 0.1.0

One model read the product at 0.1.0 in about twenty minutes, with debug builds on a busy machine. It read the gateway's
core, server and gRPC service and a good part of the command line closely. The engine, the log, the ledger and most of the
cluster got only the mechanical checks below, so this says nothing of their design beyond those.

### What was tried

- The README's `check`, `up`, `load`, `submit` and `plan` lines, and the commands for the gate, faults, waivers, traces,
  exports and HTTP, on the example network.
- `cargo install --locked --git … --debug`, and the installed program's `demo` outside the checkout, on two cores.
- Imports of Cumulus, EOS, FRR, Linux and Open vSwitch dumps, and an audit of each.
- The deployment page's nine nodes with TLS, on loopback, each machine's folder holding only its own credentials. Then
  read-only and per-switch credentials against what they may not do, a backup, and the restore command.
- Requests with another site's `Origin` and `Host`. Both are refused.
- Network, base, change, intents and dump files as other tools save them: line ends, encodings, stray text, empty files.
- Scripts for links between pages, for flags in the docs against `--help`, for unused dependencies and public items, and
  for repeated code.

Not tried: systemd, containers, a browser, the agent, several real machines, and of the Python client all but its example.

### Mended

| found | now |
|---|---|
| A change for a switch or VRF just added could be refused by a gateway whose network was a moment old | See below |
| `export --out .` overwrote a user's own `network.json` and `base.jsonl` | It overwrites only an earlier export |
| A failed `load` wiped an earlier good base and left the cluster ready, with no rules. A dry run then called a black hole `safe`, and the first change would have fixed the empty base for good | The cluster refuses changes until a load succeeds |
| An empty base file made a black hole `safe`, without a word | A note. It can't be an error, since an empty start is legal |
| A `routes.txt` with CR line ends was read as one route, silently | It is read rightly |
| An empty dump imported as a switch with no routes, silently | A note names the file |
| `audit` alone ignored `HOPCHECK_SERVER`, having its own copy of the choice between files and a cluster | It shares the one that `trace` and `plan` use |
| The agent's page told controllers to ask `hopcheck cut` for the last `seq`, but it needed a position | It defaults to the latest |
| Five unused dependencies; six arguments with no help | Gone; written |
| Nothing to install on a machine without Rust | `scripts/package.sh` |

#### Refusing by an old network

A gateway parses with the last network that the leader sent. A client that has just had an edit answered can reach
another gateway, or another thread of the same one, first. The refusal is final, and can make the switch a blind spot.

| option | cost |
|---|---|
| Answer an edit only when every gateway has confirmed it | One paused gateway stalls edits, or needs a timeout that reopens the race |
| Send unparsed lines to the leader | A second parser on the leader's one thread, which any client could load |
| Before refusing, put a barrier to the leader and parse again | One round trip for a batch that has a bad line, and nothing otherwise |

The third was built, and the others only reasoned about. The leader sends an edited network on the same link ahead of the
barrier's answer. The call's later lines wait meanwhile, so its order holds. Every refusal by the gateway takes this path,
not only those for unknown names, so that an atomic step is never half refused when it is put back.

## At 0.2.0

Another model read what had been added since bc156b4, in about twenty minutes. Product code was frozen for measurement, so it changed
only comments, docs and one line of help. This was a reading for design. It doesn't show that the charts' arguments are sound.

| | |
|---|---|
| Read | All of the engine's `chart`, and where `judge` and `sketch` meet it. The gate's line, rounds, queue and memory, and a replica's trials. The fleet's dealing. Bare connections, datagrams and the gateway's inflow. `rewind`'s planning and inert steps |
| Only by scripts | The rest of `sketch`; `walk`, `store`, `doubt` and `audit`; blind spots; `rewind`'s windows; `order`, `faults`, the from-scratch checker, `bench`, the log and the ledger |
| The scripts | Repeated code, unused public items and dependencies, the crates' dependencies against the architecture page, links, and the docs' flags and metrics against the program |
| Run, with the release build on two cores | The README's commands. Those for the gate, plans, undo, edits, intents, faults, waivers, alerts, HTTP and Python's example. A verifier joining and retiring. Imports in all five formats. Nine nodes with TLS on loopback, with client credentials, a restart, a backup and a restore |
| Not run | The tests, the simulation, `bench`, installing or packaging, systemd, containers, a browser, the agent, `log recover` and an alert's delivery. The experiments in Rust were compiled, but for the two on `fjall` and the one on `oxidd`, and none was run |

Every command did what its page says. No source file has over 400 lines, no public item or dependency is unused, and no crate
depends on one that it must not know. Of 14 new pairs of repeated lines, none is logic that two parts of the product share. The
repeats under "Left" are of another sort, which only reading finds.

**The charts made no part of the sketches dead**, as far as callers and counters show. The sketches are what a network falls back on when
its charts are given up, audits use them, and the random comparison asserts that each shortcut is still reached.

| found | now |
|---|---|
| `chart` has about twenty words of its own, defined in a dozen files. `sketch` had 27 modules and no map | A glossary, and maps there and in `rewind` and the fleet |
| The security page promised TLS 1.3, but a gateway also takes 1.2 | The page says so |
| Two pages described an upgrade, and only one said when every node must stop | One page |
| The engine's page said that no result depends on where shards are cut, and that only contrived masks are too complex | It states both exceptions |
| The patch for judging on arrival no longer applied, and the experiments had no index | Mended; written |

## At 0.3.0

A third model had about eighty minutes, while the engine, the gate and the fleet were being changed by others. The earlier
reviews had looked for repeats and long files, and those were few. So this one read for wrong answers, and asked of each part what
no test compares it with.

| | |
|---|---|
| Read closely | The importers, the agent, the command line, the model's parsers; the log, but for its timers and handles; the leader's intake, batches, verdicts and dealing, the replica, the gate's queue and rounds; the nodes' shells, TLS, and the ledger's writing and retention; the engine's exact core as far as `judge` goes |
| Not read | `chart`, `sketch`, `walk`, most of `store`, `rewind`, the rest of `order`, `faults`, the from-scratch checker, the generator |
| Run | The README's `demo`, `up`, `load`, `submit` and `plan`, and most commands of the manual. Each import format. Nine nodes with TLS, started one by one, with a backup and a restore. An agent through a loss of carrier. Dumps and change files as other tools save them |
| Not run | Installing or packaging, systemd, containers, a browser, `bench`, the Python client, an alert's delivery |
| Against the from-scratch checker | Inputs past 16 bits: 65,535 ports, and 70,000 filters, groups or VRFs. A ring of 5,000 switches. All agreed. A ring of 70,000 gave the smaller rings' verdicts, and the checker didn't finish it |
| Against `check` | Over 50 random clusters of 2 to 9 shards, with plain, gated and dry changes. Five verdicts differed, all beside unmodelled rules. One cause was mended, and the others had rewrites too |

Every wrong answer lay where no second opinion reaches.

| wrong answer | why no test saw it | see |
|---|---|---|
| `safe` beside an unmodelled rule, in five ways | The from-scratch checker ignores such rules | [real feeds](real-feeds.md#what-a-safe-is-worth-beside-an-unmodelled-rule) |
| Dead next hops, open VRFs and some nftables rules were misread | The labs never had them | [real feeds](real-feeds.md#what-the-labs-never-did) |
| `safe` for a new loop after a restore, from a log node that hadn't heard of it | The simulation never restores, and the tests of a restore stopped every log node | [old disks](old-disk.md#verifiers-that-outlive-the-log) |

| also found | now |
|---|---|
| `audit --network N --server A` audited empty tables, and found nothing | An error |
| `export` replaced an export that had been edited, by a rule of its own | It shares `import`'s |
| A plan for a cluster kept the file's `seq` for a switch with no changes, and so was held | It numbers from 1 |
| With the cluster down, a malformed line was `unknown` at its deadline | Refused, unless only its names are wrong |
| `load` with no verifier, and `watch --until` a past position, said nothing | A note |
| Seven experiments each cut shards by weight | `experiments/common` |
| A second load that began just as a cluster's first gated change was judged stopped the leader | The gate judges it again on the new base |
| The gateway's `inflow` had two jobs | A file for each |

## At 0.4.0

A fourth model had about eighty minutes, while others changed rewinds and unmodelled rules.

| | |
|---|---|
| Read | `chart`, `sketch`, `faults`, and `walk` but for half of `rewrite`. The reading looked for limits that small random networks never reach, and for what no test compares. It doesn't prove the charts' arguments |
| Run | A clean build and the `demo`. The README, and the manual's commands for the gate, faults, alerts, waivers, intents and HTTP. Each import format. Nine nodes with TLS in network namespaces, with client credentials, a replaced log node, a restore and a recovery. An agent, the package, Python's example, the simulation and a 20 s promise check |
| Not run | `cargo install`, systemd, containers, a browser, FRR's feed, full-size benchmarks, the ledger's timing and the experiments |
| On fresh seeds | The engine on 35,000 networks of seven sorts, the watch on 15,000, and fault histories with edits on 400. One seed failed: the first row below |

| wrong answer | why no test saw it | now |
|---|---|---|
| An audit missed a loop among transit switches that entries reached only by doors that deny everything, and could be clean | One seed in 35,000 has it | A visit to a switch no longer counts as a look at its routes. An audit of 646,000 rules, loading included, takes 0.8% more instructions |
| A waiver for 10.1.0.0/16 silenced the alert for a spine that had lost every route | It was held against eight probes, and the test's faults had one address | See below |
| An expected fault stayed silent after an alarm had added to it, while the tracker followed probes | Nothing compared `expected` | Probes take alarms as a survey does, and a test compares the two |
| An alert for a fault in the base was never resolved after a second load | No test loaded twice with a webhook | The new register keeps alerts that are firing |

| also found | now |
|---|---|
| A cluster's audit that was too complex failed with 2, and printed none of its faults | As on files: the faults, the destinations, and 3 unless a fault stands |
| `/metrics` without TLS answered under any host name | It shares the API's check, on every node |
| A cluster that was never loaded gave clean audits and `safe` dry runs without a word | A note. The contract makes an empty start legal |
| Sets of kinds were `[bool; 3]`, and `Harm` was flags by hand | `bitflags` |
| `Sketcher::only_from` was an argument passed in a field | Part of what a sketch is asked |
| Two matchers for `*`. The library's compiled each pattern again for every change | The model's nine lines, which allocate nothing |
| Gate, term, outline, source and fence each meant two things | Booth, clause, draft and origin in the charts, and cordon at the gate |
| Five files had two jobs, and four pieces of logic were written twice | Split, and shared |

The refactors left the count of every shortcut the same on 7,000 networks. Under Valgrind, `bench --job engine --seconds 2 --recheck 0`
went from 10.17 to 10.11 billion instructions on `peer` at scale 0.1, and from 6.92 to 6.89 on `larkspur` at 0.02. Those counts include making and loading the
workload. A narrow change on `peer` took 3.5 to 4.5 µs before, and 4.5 after, in two runs each on a busy machine.

#### Which faults a waiver silences

| option | cost |
|---|---|
| Audit each waived fault for headers outside the waivers | Exact, but the audit has no focus of that shape, and it would run in each round |
| None: only a verdict's `expected` silences | A fault that stands already could never be silenced |
| Those whose listed destinations all lie inside, if the list is whole | A broad fault, or a waiver that names ports, pages anyway |

The third was built, and the others only reasoned about.

## Left

Most costly first.

- **One counter carries a promise.** Whether a step was idle, and so whether a rewind may skip it or a plan put it in any round, is told by `Sketcher::stirred` staying
  the same. A dozen places in `chart`, `sketch`, `judge` and `doubt` must remember to raise it, and a new shortcut that forgets can hide
  a late finding or spoil a plan. A test holds it against the exact core. Judging should return it, with "stirred" as the default.
- **The gate's blind spots look only downstream**, as unmodelled rules did. A blind switch upstream could be all that sends packets to a change. That is
  [documented](../docs/blind-spots.md), and counting it would close the gate whenever any switch is stale.
- **The simulation has no restore or recovery**, so lineages are tested only by scripts.
- **Waivers go by the destinations that a fault lists.** A list has one prefix for each class. So a waiver for that prefix also silences the same cause
  for other parts of a class that filters cut up.
- **`waive` without `--match` is for all headers**, as an `expect` is. Requiring it would be safer, but would break scripts that follow the help.
- **Two approximations of one core.** `chart` and `sketch` each have their own form of a filter list (tolls, labels)
  and their own argument for a change of ports (both `absorb.rs`). They prove different things, so neither can go. But `Sketcher` has
  become the engine's scratch space: the open step, the fence and the pace are not about sketches.
- **Veils are worked out twice**: from the sketches' labels, which is quick but knows no VRFs, and then from the filters in `Booth::veils`.
- **Words with two meanings.** The architecture page listed two. Within the engine, `Harm`, `Ending`,
  `Spot` and `Reach` each name private types of two or more modules.
- **`Leader` is a hub in all but lines.** It has over 20 fields and `impl` blocks in 19 files. The fleet is a type of its own, but the
  gate's rounds, queue and decisions are methods of `Leader`, and can reach all of it.
- **Two statics in state machines.** The engine's pool of filters and the cluster's last packed network are shared by a whole process. Both
  are caches that alter no answer.
