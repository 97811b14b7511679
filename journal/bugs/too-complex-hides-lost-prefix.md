# One class that was too complex hid the rest of its step

- **Found by** a model tester (`meter`: `too-complex-hides-lost-prefix`). The budget had made it worse.
- **It showed** as a lost prefix that was in no verdict, audit or page.
- **Cause.** A graph past its limit spent the whole step's budget, and any class that was given up ended the search.
- **Fix.** Only that class is given up. The search goes on past four such, so the other classes' findings are shown.
- **Test.** `a_graph_that_is_too_large_hides_no_fault_of_another_class`.
- **Cost.** A step that is `too_complex` can take five times as long, within its budget.
- **The same tester** found [a fault in the large class itself](fault-in-a-large-graph.md), [a verdict that changed](given-verdict-becomes-too-complex.md) and [a starved audit](dear-vrfs-starve-the-audit.md).
- **Tried first.** With nothing in the forfeit's place, a graph that was given up beside an unmodelled rule read as `unmodelled`, which a random test caught. Such a step is `too_complex` again.
