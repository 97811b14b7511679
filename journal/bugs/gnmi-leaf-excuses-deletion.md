# A newer gNMI leaf excused an older deletion of its entry

**Found by** the model tester `fixes8` (find 5).

**How it showed.** An outdated deletion of a route was followed by a change of one of its leaves. The route stayed unmodelled, though the switch had it.

**Cause.** A newer notification ended the doubt about every deletion above its path.

**Fix.** It explains only the leaves that it writes. A deletion that a reading contradicts becomes one for each leaf that is there.

**Test.** `a_newer_leaf_does_not_excuse_an_older_deletion_of_its_entry` in `crates/hopcheck/tests/cli/proxy`.

**Cost.** None is known.
