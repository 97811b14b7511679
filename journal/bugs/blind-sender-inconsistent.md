# The gate passed an inconsistency for a blind switch's packets (half mended)

- **Found by** a model tester (`pilot`: `blind-sender-inconsistent`).
- **It showed** as a recorded change that opened one of a blind switch's two denied paths, or closed a path while the switch also delivered by its own edge port.
- **Cause.** Only newly denied headers counted, and only against deliveries over links.
- **Fix.** Newly delivered headers count against denials over another link.
- **Test.** `opening_one_of_a_blind_switchs_denied_paths_is_harm`.
- **Cost.** While a switch is blind, each new route takes the walk from its links too.
- **Left,** as `known_issue_so_is_closing_a_path_beside_its_own_edge_port`. A blind switch might deliver anything by itself, so to allow for that would hold up every new `deny`. The tester's fuzzer
  also met `agree` intents where the blind switch itself delivers or drops, and black holes that only move.
