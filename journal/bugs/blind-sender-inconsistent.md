# The gate passed an inconsistency for a blind switch's packets

- **Found by** a model tester (`pilot`: `blind-sender-inconsistent`).
- **It showed** as a recorded change that opened one of a blind switch's two denied paths, or closed a path while the switch also delivered by its own edge port.
- **Cause.** Only newly denied headers counted, and only against deliveries over links.
- **Fix.** Newly delivered headers count against denials over another link.
- **Test.** `opening_one_of_a_blind_switchs_denied_paths_is_harm`.
- **Cost.** While a switch is blind, each new route takes the walk from its links too.
- **Its own ports and rules.** What the blind switch's last known tables deliver or deny counts as one more path, and for `agree` its entries count by those tables too
  (`so_is_differing_from_what_it_was_last_known_to_do_by_itself`, `a_blind_switchs_entries_must_agree_with_each_other`).
- **Followed by** [blind-switch-acts-by-itself](blind-switch-acts-by-itself.md) and [blind-sender-meets-known-acl](blind-sender-meets-known-acl.md).
- **No harm.** A black hole that only moves loses no packet that wasn't lost.
