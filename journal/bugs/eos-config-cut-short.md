# An EOS configuration that was cut short was taken for whole

**Found by** the model tester `connect9` ([a lead](../finds/connect9/FINDS.md)).

**How it showed.** By reading, and then in the test. The missing lines' ACLs and settings would be absent with no note.

**Cause.** Nothing looked for its `end`.

**Fix.** A file with the heading of `show running-config` is refused without it.

**Test.** `a_configuration_that_is_cut_short_is_refused`.

**Cost.** None. A file without that heading is still taken as it is.
