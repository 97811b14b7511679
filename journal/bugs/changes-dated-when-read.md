# Sources dated a change by when they learnt of it

**Found by** the model testers `agent`, `time`, `proxy` and `connect1`.

**How it showed.** A paused agent, a slow switch and a cut-off proxy each confirmed a loop that never existed, and hid a real one. After a pause, a route and an nftables rule were swapped.

**Cause.** Each of the agent's sockets had a thread that stamped a message when it ran, and progress vouched for the old tables until then. The proxy's reports had no time at all.

**Fix.** `Span`, in the client, says when the time between a source's last look and its reading is vague, and gives the unmodelled rules for it. They cover only the routes that changed, since a real switch is slow at every large batch.
One thread reads all the kernel's sockets, and keeps noting when nothing waited, as does zebra's. Progress never passes that. What was read late, or from two sockets at once, is told as one change, and a pause with no change costs nothing. The proxy dates observed writes, and ports under `observe`.
A `safe` change that a rewind finds under such a rule gets an `unchecked` line.
We tried to date the proxy's resyncs and all ports too. But the gate doesn't see a timed report while it waits for its turn, so those stay untimed.
**Left:** a span of under 50 ms counts as a moment. A limit near the clock error would put two `unknown` reports before most changes of a busy router. That needs a report that can carry its span, which is a new stored format. Polled inputs, and ports' notifications, count from when they are heard.

**Test.** `agent/dates.rs` and `proxy/dates.rs` in `crates/hopcheck/tests/cli`. Tests of readings that pause the agent, and demand no gap, now pass over the marks of a late reading.

**Cost.** Two more reports for a late change. Observed writes wait for other sources' progress, for up to 20 ms, and many to one prefix at once can be a crowd.
