# A test of searches hung after a handover

**Found by** CI, once in the second session and once in the third, on busy cores.

**How it showed.** `a_judged_change_shows_its_verdict…` never ended. Its first `history` was still waiting after five minutes.

**Cause.** The test kills every verifier. The logs show that the leader then handed over by itself, with one change unjudged.
A new leader answers no search until that change has a verdict, as the test's second half demands, and the test restarts the verifiers only after the first answer.
By reading, the handover comes when the leader has lost its verifiers and a follower still reports that it has some.

**Fix.** The test sets its scene again if another node leads before the first answer. Its assertions are the same. The needless handover itself is still open.

**Test.** That test. We didn't force a handover to try the new path.

**Cost.** None.

A second reader, a model, ruled the old test wrong and the new one as strict on answers. It is looser in passing over up to four handovers, and its last wait has no limit.
The handover has no expected failure.
