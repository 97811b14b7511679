# Switches with dots in their names were merged

**Found by** the model tester `routers`.

**How it showed.** `leaf1.dc1.json` and `leaf1.dc2.json` became one switch.

**Cause.** The name ended at the first dot.

**Fix.** It ends before the extension, and before a word for the kind of dump.

**Test.** `a_switchs_name_may_have_dots` in `crates/feeds/tests/feeds/odd_text.rs`.

**Cost.** `leaf1.example.json` is now the switch `leaf1.example`.
