# A live fabric, judged by pings

The agent, the gate, the pages and restores were each redesigned and tested apart. Nothing had run them together, from the manual, on routers that
forward packets. A second reader (a model) built [that scene](../experiments/live-fabric): three leaves and two spines with FRR's BGP and nftables, an agent on each (one
by FPM), seven cluster nodes with TLS, a webhook receiver, and a controller that gates random routes, shuts, denies and proposals and installs what passed.

The judge is 24 flows of real pings, each from three sources so that it takes several paths.

| claim | how it is checked |
|---|---|
| No wrong `safe` | After an install, no ping is lost but those that a deny names. After a scene, every flow has a firm trace that its ping bears out |
| No false page | Each scene names the alerts that it may cause. Any other fails it, and all must resolve |
| No silence | A lost rack, a dead `bgpd`, a null route and a dead host port must page, and go on through restarts and restores until they are mended |

It isn't in CI: the scenes take about seven minutes, most of that waiting to see that nothing pages.

## What it found

- **An unshut wasn't held on a switch whose agent was gone for good.** That, and two more cases, are [mended](pending-at-the-gate.md#a-plan-on-a-switch-with-no-agent-r50).
- **The manual didn't say that a gated shut needs an `expect`** for the link's own subnet, even once it is drained. Nor that `switch agentless` leaves a dead agent's switch stale until it is retired. It does now.

## What looked wrong, and wasn't

- Every router of five labs became unmodelled at the same moment, and paged so. Another test on the machine had put a BPF program on netfilter, and the labs had PID namespaces, which hid who held it.
  The manual says that such a program counts. The lab now shares the machine's PID namespace. An agent in a container would see the same.
  At that moment, with a load of 228 on 32 cores, four agents also went 5 s with no answer from the cluster, and paged as blind.
- After an unshut, a leaf's BGP routes never came back to that link. The kernel lacked them too, so the record was right. Zebra seems to reuse a group from which the kernel had dropped the next hop: `zebra nexthop-group keep 1` ended it.
- An unshut was `unknown`, and passed half a second later. Its far end was still down, under a static multipath route, and that route had been withdrawn in between.
- A restarted agent with `--fpm` is blind for about 6 s: zebra reconnects after 3 s, and the table must then rest for 3 s. That pages with `--after 5s`, as here, but is within the default.
