# `import` merged two steps with the same `ops`

**Found by** the model tester `connect9` ([find 9](../finds/connect9/FINDS.md)).

**How it showed.** One spine got a route, and then the other. The inconsistent state between them was dumped, and never judged.

**Cause.** A step's number was a digest of its `ops` alone.

**Fix.** It is a digest of the whole lines, which have the switch and the `seq`.

**Test.** `the_same_change_of_one_switch_after_another_makes_two_steps`, which fails on 892fd6db.

**Cost.** None.
