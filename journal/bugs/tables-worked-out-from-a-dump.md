# Changes written by hand don't update what `import` worked out

**Found by** an earlier review and the model tester `routers`.

**How it showed.** `check` called a route change `safe` although `iifname A oifname B drop` took half its flows. It misjudged `set_port` for an Open vSwitch group that fails over, or that watches no port.

**Cause.** The model's filters know one port, and its sets of ports have no order. So `import` works these out from the dump's routes and port states, and the base doesn't say so.

**Fix.** None. Changes from an agent, or from a second dump, are right.

**Tried.** A base, written by hand, with an unmodelled `out` rule on the port that the real rule names, which no route leads to. The change that spreads a route over that port became `unknown`, and
changes of ports kept their firm verdicts. But the healthy network's audit then exits with 3, and by the manual an unmodelled rule also warns for as long as it stands. It does nothing for `rp_filter`, policy routing, a route that is moved
off the port, or a group that fails over.

An exact answer needs an `out` filter that knows the arrival port, and groups with an order, in the stored formats, the engine and the oracle. A sound `unknown` needs a mark in the tables that the engine reads, and that imported changes renew.
Neither was built.

**Test.** The first two in `crates/feeds/tests/feeds/open_bugs.rs`, which are expected to fail.

**Cost.** None.
