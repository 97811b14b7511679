# Changes written by hand don't update what `import` worked out

**Found by** an earlier review and the model tester `routers`.

**How it showed.** `check` called a route change `safe` although `iifname A oifname B drop` took half its flows. It misjudged `set_port` for an Open vSwitch group that fails over, or that watches no port.

**Cause.** The model's filters know one port, and its sets of ports have no order. So `import` works these out from the dump's routes and port states, and the base doesn't say so.

**Fix.** None. Changes from an agent, or from a second dump, are right.

**Tried.** On paper only: an unmodelled rule on each port, behind permits for the destinations that are routed to it. But any unmodelled rule makes every audit and each of that switch's port changes `unknown`, and all routers with `rp_filter` would have one. A fix needs a mark in the tables that the engine reads, and that imported changes renew.

**Test.** The first two in `crates/feeds/tests/feeds/open_bugs.rs`, which are expected to fail.

**Cost.** None.
