# The agent mixed up routes for one prefix

- **Found by** a model tester (`feeds`: `append-then-delete`, `tos-route-replaces-plain`).
- **It showed** as a lost route and a false page after `ip route append` and `del`, or as a plain route wiped out by one for a TOS or a source.
- **Cause.** Routes were keyed by table and metric alone, and an appended route overwrote its twin.
- **Fix.** The key is the kernel's, with `tos` and `from`, and the message's flags say where an IPv4 route goes among its rivals (`routes.rs`). Where a message can't tell, there is a gap and a reading.
- **Tests.** `agent::messages::routes_for_one_prefix_are_told_apart_as_the_kernel_does`, and `agent::random::agents_need_no_comparison_to_get_rival_routes_right`.
- **Cost.** None.
