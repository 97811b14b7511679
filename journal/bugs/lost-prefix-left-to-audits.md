# A prefix that is lost everywhere was left to audits, which don't list it

- **Found by** models, as limits of earlier fixes. The README listed them.

| how it showed | fix | test in `tests/tracking/paging` |
|---|---|---|
| An alert ended when its witness was mended and the dry run for another was too complex, or over 256 other prefixes were lost | `alarms/routes.rs` tries the change's own routes | `withdrawn_prefixes_page_until_…`, `…behind_more_losses_than_dry_runs_rule_out` |
| Nothing paged if alerts were off until the change had left the history | Alarms run with alerts off too, once the history is half full | `so_it_does_if_its_change_had_left_…` |
| A prefix that was withdrawn with an `expect` while its port was down went on paging, if it was the witness | `alarms/retirements.rs` looks for such changes | `the_prefix_that_an_alert_shows_…` |
| A later blanket `expect` excused a withdrawal that nobody had expected | The first change counts | `a_later_expect_excuses_neither_…` |

- **Cost.** With alerts off and a long history, the leader and the shards do the work of alerts. While a black hole's alarm stands, the leader reads each step once more.
- **Left.** An expected fault whose change had aged out before an upgrade from 0.5.0 still pages: nothing has its `expect` any more (`known_issue_an_expect_that_had_aged_out…`).
