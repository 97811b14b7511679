# `submit` gave a restored log what was meant for the old one

**Found by** model testers and developers, by reading. Both cases were then reproduced by the tests below.

**How it showed.** In the manual's recipe, `submit` ignored `HOPCHECK_LINEAGE`. After a restore it recorded a change that `wait` and `undo` then refused to touch.
And an untimed resync that was unanswered when the log was lost was sent again, and ended its switch's blind spot with old tables.

**Cause.** Sessions and proposals named no log, and gRPC's `Propose` and `POST /v1/changes` passed over the header.

**Fix.** `submit` takes `--lineage`, and both calls check it. `submit` and the Python client keep an untimed resync to the log of its first try. A stream is bound only while one is unanswered, so a long one outlasts a restore.

**Not chosen.** Refusing any log that began after the command did would cover a sender that hung before its first try. It would also refuse a resync that was started just ahead of a new cluster, or during the outage.

**Tests.** `test_submit_records_nothing_in_another_log_than_the_named_one` and the next, in `python/tests/test_installs.py`.

**Cost.** Such a call fails, and the switch's tables have to be read again. An untimed resync by Python or in a step takes one more round trip.
