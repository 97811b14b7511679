# A shut left the ports that its interface carries up

**Found by** the model tester `connect9` ([finds 1 and 4](../finds/connect9/FINDS.md)).

**How it showed.** Shutting a LAN interface, or the parent of a subinterface, passed the gate, though it cut a rack off.

**Cause.** The model has a port for each neighbour on a LAN, and for each subinterface. Nothing tied their states to the interface beneath.

**Fix.** The importers and the agent claim that each goes down with it. A change that shuts only the interface breaks that premise, and its message names the ports to add.
We didn't have the engine shut them by itself, since `set_port` would then mean something else in stored histories.

**Test.** `an_interface_on_a_lan_goes_down…` and `a_subinterface_goes_down_with_its_parent` in feeds' `reserves.rs`. Both failed first.

**Cost.** One premise for each subinterface, and two for each LAN neighbour. It is stored as a multipath claim for a port that no switch has, so 0.7.0 reads it and never finds it broken. A base needs a new import to get it.
