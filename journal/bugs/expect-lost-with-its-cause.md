# An expected fault paged after a flap, or under another root cause

- **Found by** the model tester `pages` (`flap-forgets-expect`, `expected-loss-changes-cause`). The random histories then showed it for an `expect` that is given while the prefix is down.
- **How it showed.** An expected null route paged once its prefix's port had flapped. An expected dead port paged when one of its routes was cleaned up.
- **Cause.** Excuses belonged to one life of one root cause, and passed on only from a cause that the same step cleared.
- **Fix.** `growth/heirs.rs` traces each destination that a cause newly lists. It is excused if its finding has stood since a cause excused it, or since a step that expected it.
- **Tests.** `paging::flaps`, and the random histories, in which a finding may now page only if the step that brought it didn't expect it.
- **Cost.** A round of the tracker in which a cause gains a destination reads the last 20,000 steps, and a few headers' rules at up to 16 positions each.
- **Left.** A cause that cleared is forgotten after 1,000 others have. When an outage moves to another cause and back, its alert can lapse for up to `--after` (seed 173 of the histories with flaps).
