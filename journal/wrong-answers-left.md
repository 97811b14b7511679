# Wrong answers and silences that are left

Each has the steps that should show it. "Seen" means that they were run. The rest follow from the code, and have no test.
The lab is that of `crates/hopcheck/tests/cli/agent`: FRR leaves and spines, a host on each leaf, and `eth0` for management.

## What an agent doesn't see

In each case the pings are lost, a trace says `delivered`, and nothing pages.

| what | steps |
|---|---|
| A dead gateway on an edge port | On a leaf, `ip route add 10.9.0.0/24 via 10.1.1.99 dev host`, where nothing has that address |
| Static neighbour entries | On a leaf, `ip neigh replace SPINE_ADDRESS lladdr 02:00:00:00:00:01 dev up1 nud permanent`, for each uplink |
| NIC filters | On a card that has them, `ethtool -N PORT flow-type ip4 dst-ip 10.1.2.10 action -1` |
| BPF on netfilter's hooks | Attach a `BPF_PROG_TYPE_NETFILTER` program that returns `NF_DROP` to the forward hook |

## Two agents for one switch

An agent refuses to start while its switch's progress is being reported. That is a check at the start, and no lease.

- Stop leaf1's agent, start `agent --switch leaf1` on leaf2, and start the true one again. The wrong one stays, and the true one exits with an error.
- Start both at the same moment, or start the second while the first is cut off for over a second or the switch is vouched for. Both run, and each replaces the other's tables at its next comparison.

The cure is an owner for each source in the log, named in every report.

## Management ports

The gate, dry runs and plans refuse a proposal that forwards to one. Refusing was chosen over judging, because the contract says that an edge port delivers.

- A report from anything but an agent is still judged by that rule. Give `submit` or `check` `{"op": "set_route", "dst": "10.1.2.0/24", "action": {"ports": ["eth0"]}}` for leaf1: `safe`. So is a later proposal that uses a group which was reported with `eth0` in it.
- `plan --network N --base -` doesn't check for them, since it would have to read the pipe twice.
- A gated change isn't held against a `set_interfaces` that is itself still waiting at the gate.

## Alerts and local prefixes

- `HopcheckUnmodelled` says that a rule can't be checked, and not that traffic is lost. A harmless rule warns until it is waived, and that waiver also covers real black holes in its match. A rule that is replaced under the same id doesn't page again.
- Remove a loopback's address, and restore a backup from before that under the running agent. The prefix is local again. A link that is renumbered also keeps its old subnet declared. `delete_local` ends either.
- A fault that lies wholly inside a waiver pages if a safe change opened it, with over 32 prefixes. Seen, and `more_waived_faults_than_are_followed…` can meet it by a race. Only 32 of a fault's prefixes are known, so the cure is an audit that bounds them all.

## Late findings

On busy cores, `bench --timed` showed 4 of 44 late findings overdue in one run, and 0 of 46 in the next. Seen. The cause isn't known.

## The log

| what | steps |
|---|---|
| A revoked administrator gets `log status` | Copy a log node's folder, run `certs --revoke NAME`, and stop every log node. Start that one alone on the copy, or on an empty folder. It answers NAME's `log status` until it reaches a peer |
| A `history` cursor doesn't notice a restore | Take a backup, record more changes, and keep the `next` of a page that ends among them. Restore, record as many others, and ask with that cursor. The page goes on in the new history, with no word of the break |
| `recover` from a deposed leader can report the cut a few entries late | Cut the leader off while changes arrive, so that it keeps entries that were never committed, and let the others go on. Lose their disks, and run `log recover` on it. A watch is told of a cut that is too late by those entries ([restores](restores.md)) |
| The gate's keys last 65,000 lines | Gate a change under a key, then 66,000 more lines under other keys, and retry the first. It is judged as a new change, and may be recorded twice |
| A backlog chained by `after` drains at 13,000 changes a second. Seen | With 600 switches, and each change `after` another's, freeze the verifiers and send 45,000 a second for 60 s. The 3 million took 227 s after the thaw. The leader's search for cycles is the cost ([held changes](held-changes.md#what-is-still-slow)) |

## SONiC

Its import was checked against `orchagent`'s source only, and [no device was run](rules-that-do-less-than-they-say.md#sonic).
To check it, load each SONiC sample's configuration on a switch, and compare real packets with `trace`.
