# Two brief faults paged as one that stood

- **Found by** the model tester `time` (`flap-pages`, `late-finding-pages-expected`).
- **How it showed.** A null route stood for 50 ms, and a wider change later lost the same header. The first one paged, and blamed a rule that was gone.
  A late finding paged for good because a later, expected change had the same finding.
- **Cause.** A break was looked for only before verdicts with the same witness or blame, and for a late finding only after its notice.
- **Fix.** `alarms/lulls.rs` looks before each later verdict of the kind whose step touches the header. A late finding is followed from the last change on its paths.
- **Tests.** `paging::a_brief_finding_that_a_wider_expected_change_brings_back…` and `paging::a_brief_late_finding…`. The random histories in `faults/tests/tracking/paging` showed that an alarm which
  had been waived, or had a new witness, was not looked at for breaks.
- **Cost.** Up to 256 more cuts of a few headers' rules in a round. Past that, a break can go unseen, and the finding pages.
