# A set's member under a wider rule wasn't imported

- **Found by** the model tester `joiner` (`hidden-set-member`).
- **It showed** as `delivered` for a dropped packet, once the wider deny had been deleted by hand.
- **Cause.** [A hidden deny](shadowed-rule-not-imported.md) was left out if any other part of its rule was visible.
- **Fix.** It is left out only if such a part covers it.
- **Test.** `so_does_the_hidden_part_of_a_rule` in `crates/feeds/tests/feeds/by_hand.rs`.
- **Cost.** More filters on such a router.
