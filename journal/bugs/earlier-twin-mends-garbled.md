# An earlier report with the same `ops` mended one with no readable `seq` (partly open)

- **Found by** the model that mended [garbled-reports-counted](garbled-reports-counted.md), by reading.
- **It showed** as a trusted switch with a wrong route. It set a route, altered it and set it back. The third report came first and was refused, and the first was taken for it.
- **Cause.** Such a report was known by its `ops` alone.
- **Fix.** It is known by its `time_us` too, if it has one and doesn't begin with `clear` (`Change::report_digest`). Digests that were stored before still match by `ops`.
- **Test.** `nor_does_one_with_the_same_ops_and_another_time` in `cli/blind_causes.rs`.
- **Cost.** If the report is sent again with another time, as by a second `replay`, its switch needs a resync. No format changes.
- **Left, with no time: no fix is possible while a report or a resync can mend it.** The cluster gets a refused line, and then its `ops` or a resync under the next `seq`. A switch that mends its mistake sends just those lines, and must be trusted.
  One whose earlier report was overtaken sends them too, and must not be. The two `known_issue_` tests after that one show it.
- **Left, and not tried: an earlier resync that has a time.** That could be held against the refused report's, which would have to be sent to the leader and stored. A wrong time far ahead would then keep the switch blind through every resync.
