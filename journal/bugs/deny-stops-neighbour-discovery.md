# A deny of neighbour discovery was safe

**Found by** the model tester `connect9` ([find 2](../finds/connect9/FINDS.md)).

**How it showed.** A gated deny of ICMPv6 on a link passed. Once installed, it lost all IPv6 over that link.

**Cause.** A deny by hand was firm whatever it matched. Only dumped rules were held against neighbour discovery.

**Fix.** The gate, dry runs and plans refuse such a deny by the switch's declared interfaces, and `check` calls it `unknown`. The headers come from the code that the importer uses.
A premise wouldn't do: a deny of `ff02::/16` is held by one shard, and its doubt would belong in all.

**Test.** `a_deny_that_would_stop_neighbour_discovery_does_not_pass`, which fails on 892fd6db.

**Cost.** Some denies that passed are refused, such as one of all that arrives by a dual-stack port.

**Our first fix** also refused a deny of one host, or of a range of ports, as the model tester `fixes11` found. Those now pass on an edge port.
It also had `check` look at the network from before any edit, which panicked for a new switch (`check_finds_such_a_deny…`).

**Left.** A deny that is reported by hand, and not gated, is still taken as written. So is one of a gateway on an edge port that isn't declared `outside`.
