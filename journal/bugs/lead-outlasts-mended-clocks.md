# The time kept a lead that no clock had any more

**Found by** the model tester `time3`.

**How it showed.** Sources were an hour fast, and were put right while all nodes were down. They all stayed stale, and the gate was shut.

**Cause.** A leader ends a lead when it sees a source's progress step back. A new one had no earlier report to compare with, and the `time` file now carries the lead over a restart too.

**Fix.** A source's first progress report is compared with how far the log shows it to have got. That is now also stored in an idle cluster, while the time has a lead.

**Weighed.** Dropping the lead at a restart, as 0.7.0 did, lets slow nodes hide a backlog. If the outage is longer than the error, no step shows, and the reports are exactly those of a backlog. The lead then ends after ten level minutes, as before.

**Test.** `a_lead_ends_if_the_clocks_are_put_right_while_there_is_no_leader` in `crates/cluster/tests/fleet/gaps.rs`.

**Cost.** Four small log entries a second while there is a lead.
