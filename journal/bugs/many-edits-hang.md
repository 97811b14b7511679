# Past 1,024 outcomes in one round, edits were never answered

Found by the model tester `tally` (many-edits-hang). 09f60b3 has it.

**It showed** with 2,000 edits queued behind a gated change while the verifiers paused: 975 got no answer on an idle cluster.

**Cause.** The leader kept 1,024 outcomes, to bound those that nobody comes for, and dropped the oldest although its call still waited.

**Fix.** The caller holds the place for its outcome (`PendingEdit`), so the leader keeps none. Undos, intents and plans go the same way.

**Test.** `no_outcome_is_lost_when_thousands_of_edits_end_at_once`. **Cost.** None.
