# STATE_DB passed for CONFIG_DB

**Found by** the model tester `routers`.

**How it showed.** No note said that the ACLs were missing.

**Cause.** Any key with `|` counted.

**Fix.** Only CONFIG_DB's own tables count.

**Test.** `sonics_state_does_not_pass_for_its_configuration` in `crates/feeds/tests/feeds/odd_text.rs`.

**Cost.** None.
