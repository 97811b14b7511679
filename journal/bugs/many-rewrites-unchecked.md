# Many rewrites left a whole shard's close changes unchecked

**Found by** reading the stated limits.

**How it showed.** `bench overlay --timed --scale 0.02 --rate 500 --seconds 10` had 2,269 of 5,135 changes unchecked, and its reviews hadn't ended a minute later.

**Cause.** With over 2,048 rewritten prefixes or targets, every address of the shard was taken to be rewritten.

**Fix.** Up to 65,536 are listed, and only the narrowest gaps between them are closed, down to 2,048 ranges. That run now has none unchecked.

**Test.** `nor_beside_thousands_of_rewrites` in `crates/truth/tests/time/crowds.rs`.

**Cost.** Each review sorts up to 65,536 prefixes, and a replica keeps those of each recent change of a rewrite.

**Left.** Changes for rewritten addresses are all taken to bear on each other. At `--rate 3000 --seconds 8 --faults 0.01 --seed 3`, 5,618 of 23,937 are still unchecked, where 11,062 were.
Telling them apart means following which rewrite leads where, which wasn't tried. One test in that file is expected to fail.

**Also mended.** One rewritten address hid a fault of the whole /8 around it. A rewind of the plain addresses judged the rewritten class too, so no close change looked idle. It now keeps to its scope.
The test is `one_rewritten_address_hides_no_fault_of_the_prefix_around_it`.
