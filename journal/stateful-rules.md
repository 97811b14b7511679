# Stateful rules that one direction can bypass

A rule such as `ct state invalid drop` needs both directions of a flow. It was in doubt only beside [a neighbour's ECMP](readers-of-devices.md#stateful-rules-beside-ecmp).
A model tester then sent packets by one spine and replies by another, with single-path routes: no connection of 8 was made, and the answer was firm. So it was with ECMP three switches away, or written by hand.

A flow can go round a router only if its two ends are joined without it. Such a flow comes from a neighbour, and the router sends it back into the same part of the network: its *side*. The options were weighed by argument, and only the last was built.

| option | outcome |
|---|---|
| An unmodelled rule on each router with two links to one side | A spine and an edge firewall with two uplinks have the same cabling. Any standing rule makes each audit incomplete, even if no packet comes to it |
| Neighbours declare a prefix around what they send | A default route hides its exceptions. Either every edge firewall is in doubt, or the common triangle by a default gateway is missed. And each new declaration has all agents lower again |
| `import` follows both directions in all tables | Agents can't, and a change by hand outdates it |
| Neighbours keep a premise about the router | A proposal of the rule itself would be `safe` |
| **The router keeps a premise that binds its neighbours' routes** | Chosen. It lists what it would send back. A neighbour's route or filter that sends it that breaks the premise, whoever wrote it. So does its own route that outdates the list, and a link that enlarges the side |

A premise that holds costs no answer. It replaces no declaration of ECMP, which still shows ways through the outside, and needs one rule where the premise would need one for each route.
A router's agent lowers a route by itself only if that leaves the list as it is, so a border's full table stays cheap.

**The price.** A primary and backup pair is in doubt even while its routes are symmetric, where it was firm. We looked for a proof from links that no route uses. It fails for flows that begin at the backup, and each flap would alter a declaration.
VRFs don't part a side, since any switch may leak between them.

**A link's own subnet** is left out of the list. Few networks announce those, so a leaf's default route sends the other uplink's subnet to the firewall, and would break the premise in a healthy network.

**A trace** is of one direction. If only the replies pass the router, the first packets do all arrive, and the replies' trace is in doubt. So it is for a stateless deny.

**Tunnels.** No premise binds a far VTEP: binding them all is quadratic where each leaf is stateful. So an unmodelled rule stands for what comes out of a tunnel and may go back into the fabric.
A leaf's own traffic never meets it, but it leaves audits incomplete.
The router's own routes are held to the rest by a premise, so one by hand that moves its subnet into a tunnel is in doubt too.

**A default exit by hand.** Two default routes by edge ports are a way round, but only a dump declared them. So the router now claims that no such pair lies across it, and each shard keeps the set of switches that have one.
We weighed a doubt on the far router's new route alone. That stops the change, but leaves firm the replies that the firewall drops.
The claim is about the VRF of the router's links, since a shard holds no other VRF's default routes. An exit in another VRF counts from the next import or agent's report.

## Marks

A reply is read once for each mark that its flow can have. Those were the constants in the rules, which missed two bits that are set apart, and took a computed mark for 0.
Now the writes are applied to each other until no new mark comes. With over 16, or one that turns on the packet, any drop may be for want of a direction.

The random test of iptables allows a third of its probes to be unknown, and the new doubts took it from 1,052 to 1,100 of 3,164. Of those, 47 met rules behind one that drops the same packets in any flow.
Such rules no longer count, which leaves 1,053.

## What has no fix

**Ways beyond the edge ports.** Two edge ports with routes to one prefix may lead to one network, or to two anycast servers, and the outside may answer by a border that has no such route. The dumps are the same.
Doubting every pair of edge ports would doubt every stateful leaf. So it takes a sign: the same subnet, two default routes, or nearby ECMP.
