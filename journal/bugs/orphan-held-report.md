# An earlier agent's held report kept its switch blind

- **Found by** a model tester (`operator2`: `restore-held-report-blinds-for-good`).
- **It showed** after a restore and an agent's restart, as a blind spot that no resync ended.
- **Cause.** The new agent numbered on from the last recorded `seq`, below the held one, and took every held report for its own.
- **Fix.** At a comparison, it resyncs past a held report whose `seq` is above its own.
- **Test.** `a_report_that_an_earlier_agent_left_held_is_skipped`.
- **Left.** It goes by `status`, which lists a thousand held changes.
- **A tester's find in the fix** (`pilot`: `held-typo-ends-agent`). It followed a mistyped `seq` to the end of the range. It now follows none that is 100 million ahead (`a_held_typo_is_not_followed`).
- **Cost.** One resync.
