# A tunnel that is routed into itself takes every verifier's memory

**Found by** the model testers `engine` and `clients` (`recursive-tunnel`, `recursive-tunnel-eats-verifiers`; cause `unmetered-work`).

**How it showed.** A leaf's default route went into a tunnel to any of 32 ends, and its underlay route was withdrawn. No verdict came, the verifiers grew by
gigabytes, and they did so again after a restart. A trace did the same to the leader.

**Cause.** Each of the four outer headers can be any end, so there are N^4 stacks. The limit on work counted only diagram steps, and this takes none.

**Fix.** A graph counts its work on packets with more than one outer header (`walk/nesting.rs`). Past the limit it starts again, and for the rest of the step a
nested rewrite keeps one end: the one that the packet is already bound for, if it is listed. What remains is a true part of the network's paths. So an audit
still lists the loop, and says that it is incomplete, and the verdict is `too_complex` with the loop under `suspected`. Whatever concludes that
a finding is absent asks `Walker::has_given_up`. The from-scratch checker does likewise in a trace, and in the one-header question that alerts ask.

The first fix left out only a rewrite's ends. The model tester `pages` got round it with 32 gateways behind ECMP, with one end each (`recursive-tunnel-by-ecmp`).
So such a packet also takes one port of each fan, and if that isn't enough, so does any packet in a tunnel.

**Not taken.** Cutting the graph off leaves vertices that witnesses then look up in vain, and shows no loop at all. Erasing buried headers is exact only if
none is ever uncovered, which fails as soon as some ends are still reachable.

**Tests.** `compare/tests/bounds.rs` (200 ends, and 250 gateways, which didn't end before; 6 ends stay exact), `questions::a_trace_into_a_tunnel…`, and
`searches_that_give_up_alter_no_answer`, which holds every firm answer against the checker with the limit near zero.

**Cost.** Past about 13 ends the loop, and its repair, are `too_complex`. Traces have a new field, `too_complex`.

A budget for all other work [came later](unmetered-work.md).
