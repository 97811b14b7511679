# On an older base, a second dump broke its own premise

**Found by** the tester `premise`, a model. The [premises](tables-worked-out-from-a-dump.md) had made it.

**How it showed.** The base came from a release with no premises. The default route of a router with strict `rp_filter` moved, and the difference of the two dumps was `unknown` for good, and paged.

**Cause.** A premise speaks for its prefix less the longer premises inside it. The difference had only the outer one.

**Fix.** A difference restates every premise that lies inside one that it sets.

**Tried and dropped**, on paper: restating all of a switch's premises. That would also replace one that a change by hand has rightly broken, while the filters stay as they were.

**Test.** `a_second_dump_has_a_firm_verdict_on_a_base_with_no_premises`, in the command's `by_hand.rs`.

**Cost.** Such a change is longer. An older base still lacks the other premises until it is imported again.
