# An edit lost its own `expect` just after an equal waiver

**Found by** the model tester `pages` (find 20).

**How it showed.** Its verdict was `expected`, and it paged.

**Cause.** A step doesn't say which entries are waivers', so readers take one off for each waiver that ended within a second.

**Fix.** The gate writes the edit's own entry once more for each equal waiver that has just ended. Marking the entries would have needed a new log format.

**Test.** `an_edit_keeps_its_own_expect_just_after_an_equal_waiver` in `crates/hopcheck/tests/cli/waivers.rs`.

**Cost.** The log has that entry twice.
