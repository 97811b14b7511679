# Changes by hand

By `hand14`, a model tester that wrote none of this code. The build was main at dbd8dbc3, beside release 0.8.0. The judge was real packets in network namespaces, with `connect9`'s lab.

## Finds

The author had listed the first two and the last by reading. All five are in 0.8.0 too. The tests are in `cli side_effects`, and each was seen to fail.

| steps | cause | state |
|---|---|---|
| Submit a deny of ICMPv6 on a link, ungated. It is `safe`, and later traces cross the link, whose IPv6 is lost | Only the gate and `check` looked at interfaces | Mended: the port's IPv6 is unmodelled while the deny stands. Every shard learns of such a deny, since it cuts off other destinations than it matches |
| Import with a rack's port shut, and open it. A ping works, and its trace says `loop` or `no_route` | The subnet's route was supposed for the opening alone | Mended for traces, which are `unknown`, and for later proposals and `check` on an edge port's subnets. See below |
| Shut a port and delete its subnet's route, as a default route demands. Then open it alone: `safe`, and the tables lack the route | Nothing shows that the route went with a shut | Mended at the gate and in `check`: the opening must set or delete it |
| Shut a Linux port by hand, and trace to its IPv6 address: `delivered`. A ping fails, even with `keep_addr_on_down` | The address's route has no port | Mended: `unknown` |
| Shut and reopen a Linux port with no agent. Its IPv6 addresses are gone, and traces still cross it | The tables are as they were dumped | Mended later: see [changes by hand](../../changes-by-hand.md#reopenings) |

A missing subnet is no unmodelled rule in the engine. A step that brings such a rule is `unknown`, so every opening would be, with an agent too.
So a change that isn't gated is still judged without the route, and so is any change for a link's own addresses.

The last find needs the base to say whether a port keeps its addresses, and a network manager may put them back anyway. Without that, each reopening of a dual-stack port would be `unknown`.

## What held

- A gated shut, dry runs of the reopening, and an undo, with FRR's BGP on four routers, with agents and without: the same verdicts as 0.8.0, no `unknown` and no page.
- A static drain, shut and undo under a default route, on this build's import and on 0.8.0's.
- The shut of a macvlan's parent is `unknown` until both are set.

LANs and 802.1Q VLANs weren't tried with packets.

## Altered tests

| test | ruling |
|---|---|
| proxy `a_member_of_weight_0_is_a_backup`, `a_backup_that_is_not_named_has_a_premise_too` | As strict. They leave out only `Claim::Dumped`, and still want exactly one other claim. `telemetry::a_shut_is_in_doubt_if…` tests that one |
| `agent::random::operations` | Justified. Only `Claim::Daemon` has the key `daemon`, and by design an agent writes none. That design is the cause of the open issue of plans and multipath routes by hand |
| `side_effects`, as it stands | Strict: each former expected failure asserts an exit status, and most a reason too |
