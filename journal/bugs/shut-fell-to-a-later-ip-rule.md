# The gate passed a shut whose packets looped by a later `ip rule`

**Found by** the model tester `pages5` (find 10).

**How it showed.** An expected shut was recorded. The kernel took the port's routes away, and a selective rule after `main` sent their packets round.

**Cause.** Only tables that all packets ask were searched for routes that a flushed one hides.

**Fix.** The outermost routes that overlap a forwarding route of such a later table count as hiding it. So the shut is `unknown`.

**Test.** `or_to_a_later_table_that_only_some_packets_ask` in `crates/feeds/tests/feeds/reserves.rs`.

**Cost.** On such a router each of those routes has a premise, so altering one by hand is `unknown` too. It acts after a new import or an agent's upgrade.
