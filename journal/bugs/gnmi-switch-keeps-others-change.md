# A gNMI switch kept another sender's change

**Found by** the model tester `proxy`.

**How it showed.** A wrong report stayed in the trusted record, and the gate passed a real loop.

**Cause.** The proxy passed over foreign `seq`s for such a switch, since a controller may gate its changes.

**Fix.** It waits once for each foreign change, since only that tells a gated one from a report. A report is taken back at the next comparison, within 10 s. A gated change gets 30 s, or what a sender that waited has left.

**Tests.** `anothers_change_is_taken_back_once_its_time_is_over` and `anothers_report_is_taken_back_while_an_earlier_gated_change_still_has_time` in `crates/hopcheck/tests/cli/proxy`.

**Cost.** A gated change that such a switch never shows no longer counts as installed after 30 s. It is overdue until the resync, a few seconds later.
