# A review by a reader who wrote none of it

One model read the product at 0.1.0 in about twenty minutes, with debug builds on a busy machine. It read the gateway's
core, server and gRPC service and a good part of the command line closely. The engine, the log, the ledger and most of the
cluster got only the mechanical checks below, so this says nothing of their design beyond those.

## What was tried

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

## Mended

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

### Refusing by an old network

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

## Left

- **A gateway's memory under overload has a bound for each call, but none for the sum.** Most of it is HTTP/2's receive
  window, so a true bound means smaller windows, which needs measuring.
- `/metrics` on a cluster without TLS answers under any host name, unlike the API. It gives counts only.
- `import` overwrites its output folder's files without asking.
- Five files are a little over 400 lines, and the longest has 450. None was split.
- Of 62 pairs of repeated lines, 53 are boilerplate. The eight that were listed first are runs in the `.proto`, argument
  lists and short stretches of at most 18 lines. None was merged.
