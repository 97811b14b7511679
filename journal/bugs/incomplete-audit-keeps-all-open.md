# One destination that was too complex kept every cause open

- **Found by** the model tester `pages` (`incomplete-audit-keeps-all-open`).
- **How it showed.** A null route that stood for milliseconds in another VRF paged, and went on firing.
- **Cause.** An incomplete audit cleared nothing, and every open cause fires.
- **Fix.** It keeps only the causes that were last seen in a destination that it gave up on, and those begin no alert until they are seen again.
- **Test.** `paging::excuses::a_cause_that_an_incomplete_audit…`.
- **Cost.** One more optional field in the register's JSON.
