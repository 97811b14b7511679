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

It isn't in CI: the scenes take about ten minutes, most of that waiting to see that nothing pages.
Two whole runs (seeds 4 and 5, at `--after 5s`, before the last two restore scenes were written) gated 547 changes: 338 passed, 143 were `unsafe`, and 66 had to be sent again. None was a wrong `safe`.
An agent of 0.6.0 got routes passed, each again after 30 s, and no deny, and its router's outage paged.

## What it found

- **An unshut wasn't held on a switch whose agent was gone for good.** That, and two more cases, are [mended](pending-at-the-gate.md#a-plan-on-a-switch-with-no-agent-r50).
- **A false page after a restore.** The backup was taken amid an outage, which was then mended and resolved. The restored cluster posted the backup's critical alerts at once, while every switch was blind, and resolved them 5 s later. 0.6.0's manual described the same.
  Leaving those alerts out of posts would make a plain receiver drop the ones that still stand. Waiting for every resync would let one dead switch silence all. So a restored cluster posts nothing for `--after`, or a minute at most, which is as long as any new finding waits.
  If the resyncs take longer, the page still comes, beside those for the blind switches.
- **The manual didn't say that a gated shut needs an `expect`** for the link's own subnet, even once it is drained. Nor that `switch agentless` leaves a dead agent's switch stale until it is retired. It does now.

## What looked wrong, and wasn't

- Every router of five labs became unmodelled at the same moment, and paged so. Another test on the machine had put a BPF program on netfilter, and the labs had PID namespaces, which hid who held it.
  The manual says that such a program counts. The lab now shares the machine's PID namespace. An agent in a container would see the same.
  At that moment, with a load of 228 on 32 cores, four agents were also stale for 5 s, and paged so.
- After an unshut, a leaf's BGP routes never came back to that link. The kernel lacked them too, so the record was right. Zebra seems to reuse a group from which the kernel had dropped the next hop: `zebra nexthop-group keep 1` ended it.
- An unshut was `unknown`, and passed half a second later. Its far end was still down, under a static multipath route, and that route had been withdrawn in between.
- A restarted agent with `--fpm` is blind for about 6 s: zebra must reconnect, and its table then rest for 3 s. That paged with `--after 5s`, but is within the default.
