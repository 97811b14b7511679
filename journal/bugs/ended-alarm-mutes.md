# An outage never paged, or was resolved while it stood

- **Found by** the model testers `time` (`partial-mend-resolves`, `drained-ingress-resolves`, `replaced-rule-resolves`, `waiver-ends-no-page`,
  `waiver-in-incident-never-pages`, `waiver-silences-rewritten`, `link-subnets-block-page`, `link-subnets-freeze-alerts`) and `known` (`second-outage-by-edit`).
- **How it showed.** Mending half a prefix, draining the witness's ingress, replacing a rule or granting a waiver ended the alert for good. With link subnets among
  the lost prefixes no alert came, and no other was resolved.
- **Cause.** An alarm ended on too little evidence, and a root cause that a verdict had reported never paged by itself. Retrials excused the whole prefix of a mended
  witness, only some link subnets, and other waivers than those that they noted. They weren't made for edits, nor if waivers held the step's routes.
- **Fix.** Any unexcused root cause fires unless an alarm does for it, and takes over the alert of one that ends (`alerts/causes.rs`). An alert is resolved only after
  an audit. Retrials take edits back too, excuse every link subnet, carry their waivers, and stop after eight. Where one fails, an audit's destinations are tried
  as witnesses (`alarms/guesses.rs`). Waived verdicts past 2,000 wait their turn, and aren't passed over.
- **Tests.** In `paging`: `an_alert_goes_on_while…` (two), `an_outage_pages_although_many_link_subnets…`, `a_waiver_for_a_prefix_leaves…`, `a_waiver_that_retires…`
  and `what_is_left_of_an_edit…`. `faults/tests/tracking/paging` holds the alerts against the checker on random histories, and has cases for the limits.
- **Cost.** More dry runs. In large tables `resolved` waits for an audit by the shards, which may have to wait ten times as long as the last one took.
