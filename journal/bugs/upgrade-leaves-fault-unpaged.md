# A fault that an earlier release's audit left out stayed unpaged after the upgrade

- **Found by** the model tester `warden`.
- **It showed** with a fault of the base that a false link had hidden. `audit` listed it after the upgrade, but nothing paged until someone ran `faults`.
- **Cause.** The stored register counted as audited, by the old rule.
- **Fix.** The register says by which rules it was audited (`AUDIT_RULES`), and is in doubt under any others.
- **Test.** `what_an_earlier_release_audited_is_audited_again`.
- **Cost.** One audit after the upgrade, and one more optional field in the register.
