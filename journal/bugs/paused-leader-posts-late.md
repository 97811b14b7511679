# A paused leader's last post comes after newer ones

**Found by** the model tester `scribe`, by reading. It was shown on the outbox alone, and never on running nodes: the pause has to hit a few milliseconds.

**How it would show.** A leader confirms that it leads, and is paused before it posts `resolved`. The fault comes back, and its successor posts `firing`. Then the old post arrives.
A plain receiver takes the alert for over, and is never told again. A late `firing` sticks likewise. An Alertmanager is put right by the repeats.

**Cause.** No check by the sender can be one step with its post.

**Fix.** News is stored before it is posted, so a new leader knows what may yet come. After a minute it posts once more each of those alerts that has since turned the other way.

**Test.** `alerts::tests::news_that_a_former_leader_may_post_late_is_put_right`.

**Cost.** One repeated post, and only then.

**Left.** A post that comes later than that minute, or after a second change of leader, isn't put right (the two `known_issue_…` after that test). Its `startsAt` and `endsAt` show that it is the older.
