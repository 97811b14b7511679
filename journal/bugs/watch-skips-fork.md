# A watch missed the notices at its first position

**Found by** the model testers `time` and `ledger`.

**How it showed.** A watch that ran through a restore never got a late finding that stood at the last position of the backup. One with no `from`, or from a time,
missed those that came before the next change.

**Cause.** A notice stands at the latest position, after its verdict. These watches began at the position after that.

**Fix.** They begin at that position, and skip what is not new: after a restore the verdicts, and with no `from` the notices so far too.

**Test.** Those about notices in `python/tests/test_watch.py`.

**Cost.** A notice that both logs have at the fork comes again. A watch from a time may give notices from just before it. A new field, `after`, and a new HTTP header, `Hopcheck-Resume`.
