# Every user could read a backup's manifest and revoked.json

**Found by** the model tester `operator`.

**How it showed.** With umask 022, both had mode 644.

**Cause.** They lie outside the folders that are made private.

**Fix.** Both get mode 600 before anything is written. A node that cannot read the administrator's list in the `tls` folder warns, and has the revocations from the log.

**Test.** `revocations_and_backups_are_for_their_owner_alone` in `crates/hopcheck/tests/cli/upkeep/rights.rs`.

**Cost.** Older backups keep their mode.
