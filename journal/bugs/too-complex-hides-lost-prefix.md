# One class that was too complex hid the rest of its step (half mended)

- **Found by** a model tester (`meter`: `too-complex-hides-lost-prefix`). The budget had made it worse.
- **It showed** as a lost prefix that was in no verdict, audit or page.
- **Cause.** A graph past its limit spent the whole step's budget, and any class that was given up ended the search.
- **Fix.** Only that class is given up. The search goes on past four such, so the other classes' findings are shown.
- **Test.** `a_graph_that_is_too_large_hides_no_fault_of_another_class`.
- **Cost.** A step that is `too_complex` can take five times as long, within its budget.
- **Left,** with the tester's scripts as expected failures. No fix was tried for them.
  - `null-route-beside-large-graph-unreported`: a fault in the large class itself isn't shown, and an audit that stays incomplete pages nobody.
  - `given-verdict-becomes-too-complex`: a graph's size depends on a replica's caches. Within 1% of the limit, a verdict that was given but not yet stored can come back as `too_complex` after a failover.
    Any verdict that came near a limit would have to be stored before it is given.
  - `dear-vrfs-starve-the-audit`: each VRF may use half of what is left, so 150 dear ones leave none for the last. The audit says that it is incomplete.
- **Tried first.** With nothing in the forfeit's place, a graph that was given up beside an unmodelled rule read as `unmodelled`, which a random test caught. Such a step is `too_complex` again.
