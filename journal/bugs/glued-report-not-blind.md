# Junk or a lost line break hid a refused report's switch

- **Found by** the model tester `notary` (`junk-ahead-hides-switch`, `glued-report-not-blind`), and by `caller` (`laid-out-report-not-blind`).
- **It showed** as a loop that the gate recorded, after `cat` of two files had put a byte-order mark ahead of a report, or two reports on one line.
- **Cause.** A line had to begin with `{`, and named one switch at most.
- **Fix.** Any `switch` field in a bad line makes its switch blind, unless braces close round it with no `ops`. So does a gzipped body that breaks off, as far as it unpacks.
- **Tried first.** Following quotes and brackets from both ends. That missed a report that was laid out over many lines.
- **Tests.** `each_report_on_a_line_that_has_lost_its_breaks_makes_its_switch_blind` and the next, and those of `model/src/json/identity.rs`.
- **Cost.** A field in a gateway's message, so the protocol is 8. A `switch` in a `meta` that is cut open or laid out makes that switch blind too, until its next report.
