# Changes written by hand didn't update what `import` worked out

**Found by** an earlier review and the model tester `routers`.

**How it showed.** `check` called a route change `safe` although `iifname A oifname B drop` took half its flows. It misjudged `set_port` for an Open vSwitch group that fails over, or that watches no port.

**Cause.** The model's filters know one port, and its sets of ports have no order. So `import` works these out from the dump's routes and port states, and the base didn't say so.

**Fix.** `import` and the agent write [premises](../../docs/import.md#changes-by-hand). One that holds has no effect. Where the tables break one, the engine, `trace`, audits and alerts see an unmodelled rule.
That depends on the tables alone, so it comes out the same after a restart, an undo or a dry run. A dump's change renews its premises in the same step, and stays firm.

**Tried and dropped.**

- A plain unmodelled rule on the port that the real rule names. The healthy network's audit then exits with 3, and it does nothing for a route that is moved off the port.
- Breaking a port's premise whenever the far end goes down. Two dumps of a failed link give two changes, so `ovs-lab`'s black hole became `unknown`. Now a dumped end has a premise that says so.
- On paper, an exact answer: `out` filters that know the arrival port, and ordered groups. Every shortcut of the engine would have had to learn both.

A shard that lacked the route which had broken a premise is [a bug of its own](source-doubt-lost-across-shards.md).

**Tests.** `by_hand.rs` in the tests of `feeds` and of the command. One of them holds 49 pairs of dumps under ten policies against a fresh import. `crates/engine/tests/premises.rs` has random steps.

**Cost.** Two new operations, and protocol 8. A change that breaks a premise can't pass the gate, nor can the one that mends it. Beside premises about routes, an audit or a diff on a cluster reads the routes once more.
A base from an earlier `import` has none.
