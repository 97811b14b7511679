# The gate beside an agent

This is the gate's half of the design in which an agent only reports, and names nothing.

## The problem

The gate let the record run any number of steps ahead of a router, and took a `seq` whenever it liked. So a controller's first change could collide with a burst of
reports (R36), an unshut could be gated before the shut was seen (R49, R51), and groups existed that the kernel has no name for (R34, R35).

## The handshake

Progress reports already flow every 20 ms, so they carry it. They travel as datagrams too, and may be lost, late or reordered. A flag that says "I am quiet now" would need
retracting, and the retraction could be overtaken. So both fields are promises that stay true: `installed`, and "my first report above this `seq` goes alone". The leader keeps maxima,
and the agent's lone report closes the gate by arriving. A plain datagram kept its 40 bytes, so 0.6.0's sources work unchanged.

Asking the agent for a lease before each change was the other option. It costs a round trip to the router for each change, and a channel from the leader to agents, which doesn't exist.

## Choices

- **Checked twice.** The check that counts is at the head of the line, against those that passed in the same batch. One at admission only saves judging, and keeps a change that meets
  a report's `seq` from being answered `held`.
- **The second of patience** counts from when the change came, or from its switch's last gated change if that is later. From arrival alone, the tail of a long file would get no wait. From its own first
  wait, 10,000 changes to one route would take 10,000 s.
- **Nothing is stored.** A new leader takes everything to be pending until `installed` reaches what it inherited. That costs `unknown` on one switch, for as long as one of its changes is pending.
- **A shut under a pending multipath route** (R15) waits at both ends of the link. Only the far end's shut was a wrong answer, but the wait is short.
- **`installed` counts only once the reports before it are placed.** Otherwise the shut could pass between the confirmation and the report that doubts the route.

## A plan on a switch with no agent (R50)

The far end's agent reports its port going down when the shut is installed. If the record already has the plan's unshut and the route back, that report shows a black hole that never existed.
The ruling was to call the alarm only suspected while the unshut is pending, which needs senders to confirm their installs. Until then the far agent stands in for the sender: the unshut isn't
gated until that agent has seen the link go down, or 30 s have passed (`gate/src/shuts.rs`). That leaves a shut that is installed later than that, a failover between the two steps, and
a plan that is recorded without the gate.

Real routers then showed that this missed a switch whose agent was gone for good: only shuts of switches that had never had one were noted. Reading it for that showed two more.
An agent at the near end confirms the shut, but a slow far end can still report it after the plan's last steps. And if both ends were shut through the gate, the far agent confirms its end with no report,
so the unshut waited the whole 30 s. Now one rule holds for every switch: a shut stands unfollowed until the link's other end is recorded as down, by anyone.

`cluster/tests/fleet/pending.rs` has the tests. All nine failed with the checks switched off, and the random one passed 1,500 seeds.

## Reference

The details that the manual leaves out, as of 413c3f24.

### Taking turns with an agent

The record of a switch with an agent is the router's tables, plus at most one pending value for each route, each port, and the filters as a whole.
The agent's progress reports carry two promises, which stay true however late they arrive:

| field | promise | the gate |
|---|---|---|
| `installed` | No change up to this `seq` is pending | Remembers what the later ones write, and passes no second write of it |
| `is_quiet` | The first report after this one's `seq` goes alone, until the leader has it | Takes a `seq` only if no such report has come. So only a lone report can collide with a gated change, and the agent sends that again |

The leader keeps this in memory only. A new one takes the switch's whole history to be pending, until `installed` has reached the `seq` that it inherited.
