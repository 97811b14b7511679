# After a restore, a position that counted as kept had another verdict

- **Found by** the model tester `archivist` (`restore-changes-kept-verdict`).
- **It showed** when a backup held a timed change but not yet its verdict, as under any load. A loop that had been `unsafe` was `unknown` after the restore, and a running watch was told that the log was the same through it.
- **Cause.** A restore counted every step of the backup as kept. But a timed step's verdict depends on what other switches have reported, and it is weighed again while they are all silent.
- **Fix.** The kept positions end before the first timed step with no stored verdict. A watch voids the rest, and gives them again. An untimed step's verdict follows from the log, so it still counts.
- **Test.** `a_restore_does_not_vouch_for_a_timed_verdict_that_its_backup_lacks`.
- **Cost.** `status` counts those last positions among the lost, as after a recovery, although their changes are there. `log restore` still names the backup's last position.
