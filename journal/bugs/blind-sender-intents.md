# The gate passed a broken intent for packets that a blind switch could send

- **Found by** the developer of [blind-upstream](blind-upstream.md), by reading.
- **It showed** as `safe` for a route that opens an isolated subnet to a blind switch, or that takes its traffic past a firewall.
- **Cause.** Only `reach` counted upstream, and without its `to`.
- **Fix.** `engine/src/intents/blind.rs` asks each intent's own paths. It counts only the headers that can come to a blind switch from the intent's entries, since any new route would otherwise break every isolation.
- **Test.** `no_intent_is_broken_for_what_a_blind_switch_could_have_of_its_traffic`.
- **Cost.** Up to three more walks for each intent of a touched class, while a switch is blind.
