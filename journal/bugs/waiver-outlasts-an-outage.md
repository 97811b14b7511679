# Under a slow new leader, a waiver or a vouch ran over by the time with no leader (partly open)

- **Found by** the model that mended [withdrawn-waiver-comes-back](withdrawn-waiver-comes-back.md), by reading.
- **It showed** as a change that the gate passed under a vouch whose time was up.
- **Cause.** The new leader went on from the last reading of the old one's clock, as if no time had passed since.
- **Fix.** Each log node notes when it sees a reading, by its steady clock, and adds what it has counted since (`cluster/src/readings.rs`). That is never more than has passed.
- **Tests.** `the_time_with_no_leader_counts_once` in `fleet/waivers.rs`, and those in `readings.rs`. One run of real processes under `faketime`, which is not in the suite, showed the overrun before the fix and none after.
- **Cost.** Each log node looks at one value of its ledger ten times a second. No format changes. After two failovers with only one reading between, a grant can end early by the clocks' difference.
- **Left: a node that was down or cut off** has counted nothing until it sees the reading. A clock that is an hour slow after an outage of a minute then reads the same as one that is 59 minutes slow after none
  (`known_issue_the_time_with_no_leader_counts_for_a_node_that_was_down_too`).
- **Left: a fast leader shortens every grant.** A node's count is only a lower bound, since a reading may reach it late. So a clock that is an hour fast reads the same as a right one an hour later, when the grant must have ended.
  To end it early errs on the safe side: faults page, and the gate refuses (`known_issue_a_waiver_holds_under_a_fast_leader`).
