# After an outage of the verifiers, alerts wait minutes for an audit

**Found by** the model tester `scribe` (`outage-stops-audits`). In 09f60b3 an alert ended with no audit, so it didn't show.

**How it showed.** In tables of over 250,000 rules, the verifiers were paused for 90 s while an alert waited for an audit. A loop that was mended afterwards still fired 150 s later.

**Cause.** The tracker rests ten times as long as its last audit took, and counted the wait for the verifiers.

**Fix.** The leader says how long the shards were at the try that they answered. The rest is ten times that and the tracker's processor time.

**Test.** `strain::an_outage_is_no_part_of_what_an_audit_took`, in `cluster/tests/fleet`, checks that measure: it fails if that counts from the asking, but passes if the tracker ignores it.
`paging::an_audit_that_has_waited_out_an_outage…`, among the command tests, checks the rest itself. It fails if the tracker counts the wait again.

**Cost.** None.
