# Another switch's bridge hid a lost tunnelled prefix

**Found by** the model tester `pages5` (find 6).

**How it showed.** A tunnelled prefix inside a `docker0` subnet was withdrawn everywhere, and nothing paged.

**Cause.** The bridge's claim kept the prefix from being nominated, and its delivery made the engine say that nothing was lost.

**Fix.** Rewritten, diverted and firewalled addresses inside a local prefix are nominated. They are lost by the step after which only a local prefix delivers them. A link's or bridge's declaration pays no such debt, even on the switch that made it.

**Test.** `another_switchs_bridge_hides_no_lost_tunnel` in `crates/faults/tests/tracking/paging/relays.rs`.

**Cost.** Two more walks of those classes for each unsafe step that touches them.
