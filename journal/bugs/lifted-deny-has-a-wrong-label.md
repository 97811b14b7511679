# `bench firewalled` called a right answer wrong

**Found by** a model tester, on seed 90161.

**How it showed.** A rack lifted a wide deny, and the verdict was a black hole. The label said safe, so `bench` reported a wrong answer.

**Cause.** The generator took the lower half of every block to have no fault. But the deny names no VRF, and a tenant may have no routes in its family. There a packet crosses the link to the rack's firewall and has no route, which is a dead end.
It is new if every other rack's list denies that packet.

**Fix.** The label leaves a black hole open just where that can be: in front of a firewall, with such a tenant, for a port that not all lists let through. Naming the VRF in the deny would have kept the label settled, but made the change narrower. The waves are unchanged.

`bench` also decides each disputed answer from scratch, on its own cut, and says whether the answer or the label is wrong.

**Tests.** `a_deny_that_is_lifted_in_front_of_a_firewall_may_open_a_dead_end` in `workload/tests/labels`, and the rulings' tests in `bench/recheck`.
