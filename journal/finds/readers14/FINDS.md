# Readers of devices: a second look

A model tester ran a debug build of 0.9.0-dev, beside 0.8.0, on 34 Linux scenes with real TCP connections, and on 12 gNMI mocks.

| find | cause | state |
|---|---|---|
| Beside ECMP, `iifname to-a accept; ct direction reply accept; drop` was firm, and half of the connections failed. So with `ct status seen-reply` or `ct mark` | The whole flow was read with a first packet's direction, status and mark, so the drop seemed to hit replies anyway | Mended: replies have their own reading, for each mark that a rule sets |
| `ct direction reply drop` was firm on any router, and no connection was made | Later packets differed only in `ct state` | Mended |
| Over 32 stateful rules for IPv6 left all shared IPv4 unknown, UDP too | They were counted before they were narrowed to the shared prefix | Mended |
| A multipath route in a table that no `ip rule` names made a neighbour's stateful rules unknown | Every table counted | Mended |
| With single-path routes, packets go by `s2` and replies by `s1`, which has `ct state invalid drop`. The trace is firm, and 0 of 8 connections are made | Known. `s1` has both routes, so its own tables look like those of a symmetric network. It takes the neighbours' whole tables, or doubting every backup path | Open |
| A gNMI switch that says `state-synced/ipv6-unicast` is false makes a port's shut `unknown`, even if no switch has IPv6 routes | It may be true. 0.8.0 doubted the whole switch | Left |

The mended ones have tests in feeds' `packets::knobs`, and each test was seen to fail, at its first new case. By reading, a `ct mark` that is computed from a packet, and no constant, is still taken for 0 in a reply.

## What held

- Gateways: macvlans with a virtual MAC address, as keepalived makes them, a /32, a bridge, a changed MAC address and a failover all stay firm. Those that nobody, another router, a host or a loopback answers for are unknown.
- Stateful rules: `vmap`, `!=`, `reject`, next-hop groups, ECMP in one direction, and DNAT.
- gNMI: IPv4 only, a VRF that is unsent or absent, unused instances, a misnamed instance, a next hop with only a VRF, and a subinterface that is no port.

## Altered tests

| test | ruling |
|---|---|
| The packet judge no longer counted "needs both directions" as unknown | **Loosened.** It judged more probes, but the limit of a third then left out a whole kind of doubt, and 34.0% were unknown to a user. 24 of those 29 probes came from the two needless doubts above. The judge is as it was, and the test passes with 1,052 of 3,164 (33.2%; it fails at 1,054) |
| Deleting all network instances is "unmodelled" | Justified by the ruling on unsent tables |
| `fate` counts a doubt over a whole family | As strict |
| The random AFT test first sends `state-synced` | Justified: its oracle is unchanged, and `vendors` has the unsent tables |
| The ports' subscription has two paths | As strict: it is still compared exactly |
| The short queue's expected failure became ordinary cases | As strict |
