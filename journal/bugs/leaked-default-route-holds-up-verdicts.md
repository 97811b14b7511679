# A leaked default route holds up verdicts (open)

**Found by** the model that measured the last release, and shown again by the model tester `stalls`.

**How it shows.** At a twentieth of full size on three busy cores, the p90 is 7 to 11 s, and about 320 changes have no answer 20 s after the wave.

**What we tried.** The guess was that the broad changes after the leak all end together. The pool now serves its oldest job, and a fetch restarts nothing.
That left 316 and 328 unanswered, for 328 before, so the guess was wrong.

**Causes.** In a profile of the backlog, the pools had 78% of the time, mostly in the search. The shard with the leak searches each broad change of the leaked
VRF class by class, since no sweep follows a `lookup`. Before that it stops to load the VRF, and every change of that VRF waits for it.

The set of targets never shrinks, so changes go to every shard even after the leak is withdrawn. Dropping a target takes a logged entry, a wait until no rewind can
reach the rewrite, and the old set for questions about the past. We didn't begin that.

**Test.** `known_issue_a_leak_that_is_withdrawn_should_tie_no_shards_together` in `crates/cluster/tests/fleet/gate/fetches.rs`, which is expected to fail.
