# Junk or a lost line break hid a refused report's switch

- **Found by** the model tester `notary` (`junk-ahead-hides-switch`, `glued-report-not-blind`).
- **It showed** as a loop that the gate recorded, after `cat` of two files had put a byte-order mark ahead of a report, or two reports on one line.
- **Cause.** A line had to begin with `{`, and named one switch at most.
- **Fix.** Junk with no quote is passed over. A bad line is searched from both ends for further changes, and each one's switch is made blind.
- **Tests.** `each_report_on_a_line_that_has_lost_its_breaks_makes_its_switch_blind`, and those of `model/src/json/identity.rs`.
- **Cost.** A field in a gateway's message, so the protocol is 8. Reports between two cut ones on one line aren't found.
