# A leaked default route holds up verdicts (open)

**Found by** the model that measured the last release, and shown again by the model tester `stalls`.

**How it shows.** At a twentieth of full size on three busy cores, the p90 is 7 to 11 s, and about 320 changes have no answer 20 s after the wave.

**What we tried.** The guess was that the broad changes after the leak all end together. The pool now serves its oldest job, and a fetch restarts nothing.
That left 316 and 328 unanswered, for 328 before, so the guess was wrong.

**Causes.** In a profile of the backlog, the pools had 78% of the time, mostly in the search. The shard with the leak searches each broad change of the leaked
VRF class by class, since no sweep follows a `lookup`. Before that it stops to load the VRF, and every change of that VRF waits for it.

**What depends on it.** A change of the leaked VRF does: the tenant's packets follow that route too, and can have a new finding where the VRF's own packets had it already. Those are nearly all of the script's changes.
Others wait only if they are in the leak's shard, or behind such a change of their switch.

At a hundredth of full size, one edit of a group had 95 suspects, of which 87 weren't steady, and took 42,000 cubes and 146 million steps. That is linear in the classes and within the budget, but it would be `too_complex` at about a tenth.

**Mended.** The shard [gives the tables up](replica-keeps-what-it-no-longer-needs.md) a minute after the leak is withdrawn.

**Designs that we didn't build.**

| for | design | what stopped us |
|---|---|---|
| The load | The leaked VRF's shards judge the tenant's packets, each for its own addresses | It changes what a shard is, in the map, audits, rewinds and sweeps |
| Broad changes | Sweep the leaked VRF for states that gain an end, and search only those classes | The tenant's own states change too, so the lookup must be a new sort of end in the core. We couldn't show that to be sound in the time |
| The leader's targets, which never shrink | Drop a target by a logged value, once no rewind and no pending install reaches its last rewrite | A replica that is built from a lagging log node would keep a mirror that is no longer fed, and a later leak would be judged on it. So replicas must first drop theirs by the same rule, which takes a new format |

So after a withdrawal, that VRF's changes still go to every shard, and conflict with all others at the gate.

**Test.** `known_issue_a_leak_that_is_withdrawn_should_tie_no_shards_together` in `crates/cluster/tests/fleet/gate/fetches.rs`, which is expected to fail.
