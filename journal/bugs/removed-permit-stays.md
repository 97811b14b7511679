# A permit that was removed from iptables-legacy stayed in the cut

- **Found by** the model tester `envoy`. 6439cc83, which keeps a permit whose set grows, made it.
- **It showed** as a gated permit that stayed after its rule was deleted. The gate then passed the lifting of the wider permit below it.
- **Cause.** A rule counted as grown if a wider one had its id. A legacy rule's id is its place, so the next rule takes it.
- **Fix.** No legacy rule counts as grown: those tables have no sets (`Listing::successor_of`). The agent also follows a rule that has grown, so the permit goes when that is removed. It used to stay.
- **Tests.** `an_idle_permit_goes_when_a_wider_rule_takes_its_place_in_a_legacy_table`, `it_goes_when_that_rule_is_removed`, and on a real kernel `a_permit_goes_with_its_legacy_rule_although_a_wider_one_moves_up`.
- **Second fix.** The model tester `glazier` found that a reload numbers nftables' handles afresh too. A wider rule that was already listed is no successor (`so_it_does_when_a_reload_gives_its_handle_to_the_next_rule`).
- **Cost.** A permit leaves the cut if its set grows to just what another rule says.
- **Left.** One step that replaces the rule by a new, wider one under the same handle [looks like a set that has grown](replaced-permit-stays.md).
