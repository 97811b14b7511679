# Beside a blind switch, the names of a step's operations decided whether it altered policy

- **Found by** the model tester `referee` (`unrelated-filter-blocks-a-plan`, `blind-small-passes --uncovers-deny`). This round's cbc552a4 made the first.
- **It showed** as `unknown` for a harmless route in one step with an unrelated filter, and as a pass for a deletion that left packets to a wider `deny`.
- **Cause.** One flag stood for the whole step.
- **Fix.** It goes by the headers: those of the altered filters, and those whose route has become a `deny`.
- **Test.** `a_filter_for_other_addresses_has_no_say…` and `so_it_could_what_a_deletion_leaves_to_a_wider_deny`.
- **Cost.** In a network with rewrites any filter still counts for every header, since a packet may become one that it matches.
- **The model tester `marshal` found in the fix** a new deny that passed behind source NAT, which the flag for tunnels doesn't count. Every rewrite counts now (`so_it_could_what_a_new_acl_denies_by_its_translated_source`).
