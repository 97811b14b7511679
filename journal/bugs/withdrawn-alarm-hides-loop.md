# A new leader took a withdrawn alarm for one that stood

**Found by** the model tester `time`.

**How it showed.** After a withdrawal and a failover, a real loop of the same change got no line.

**Cause.** Recall raised a verdict's alarms and ignored withdrawals. It also dropped all notices about edits.

**Fix.** It replays each step's notices in order, edits' too.

**Tests.** `a_new_leader_knows_that_an_alarm_was_withdrawn`, in `crates/truth/tests/time/gaps.rs`.

**Cost.** A withdrawal names no intent, so another intent's line may repeat.
