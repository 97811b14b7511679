# The console showed another change, no rules, and an old network

Found by the model tester `operator2` (console-link-other-turn-down, and two leads). The tests are in `test_console.py`, and run Chromium.

| it showed as | cause | fix | test |
|---|---|---|---|
| A link to a turned-down change that a restore had lost showed another change. A kept one could be called lost | Its number was compared with a position | The link has the change's time, which must match | `test_a_link_to_a_turned_down_change_follows_what_restores_have_kept` |
| A link from a log that a second restore had replaced showed another position | The link named only its log's last restore | It names them all | The same |
| "Rules 0" while the verifiers were down, also in `status` | Only replicas count rules | It says that the count isn't known | `test_the_rules_are_not_known_while_the_verifiers_are_down` |
| The overview and the list of switches lacked an edit | The network was fetched again only for a path's unknown switch | It is fetched for each drawing and each list | `test_the_overview_follows_an_edit` |

Older links still open. One to a turned-down change has no time, so after a restore it says that the change may have been lost.

**Cost.** One fetch of the network for each witness that is drawn. `rules` is still 0 in the JSON of `status` and in the metrics while no replica has counted.
