# A premise that a port is down outlasted its repair

**Found by** the tester `premise`, a model. The [premises](tables-worked-out-from-a-dump.md) had made it.

**How it showed.** Each day's dump of Open vSwitch was imported against the day before. A link failed, its bucket was removed, and the link was repaired. Both switches were unmodelled from then on.

**Cause.** A port that is down gets a premise if any folder of the run watches its link. The next run knew nothing of it, and so didn't delete it.

**Fix.** A change that brings a port up deletes its premise, unless the new dump has one.

**Test.** `each_days_dump_against_the_day_before_leaves_no_premise_behind`, in the command's `by_hand.rs`.

**Cost.** One more operation for each port that comes up.
