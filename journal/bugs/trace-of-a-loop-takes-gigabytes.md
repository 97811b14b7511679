# A trace of a loop took gigabytes on one leader after another

**Found by** the model tester `shards`.

**How it showed.** On 56 switches with a loop over ECMP, `--most-paths 20000` passed 6 GB. The command then asked the next leader, and the quorum was lost.

**Cause.** The number of paths was bounded, and their hops weren't. Depth first, they get longer as they get more.

**Fix.** No further path is listed past 250,000 hops in all, and `complete` is then false. The paths for each place of ending count too, since on a long ring
those alone are quadratic. One path for each kind of end is always given.

**Test.** `crates/oracle/tests/trace.rs`.

**Cost.** A trace of more than about 35,000 short paths is now incomplete.
