# A read-only credential's refusal blocked another client's report

**Found by** the model tester `operator`.

**How it showed.** Both used `sending=7`. The valid report was refused at each try, with a false reason.

**Cause.** A refusal was remembered by the number and the line alone.

**Fix.** The gateway mixes the credential's name into the number.

**Test.** `one_credentials_refusal_does_not_hold_for_anothers_line` in `crates/hopcheck/tests/cli/upkeep/rights.rs`.

**Cost.** With TLS, a refusal from before the upgrade does not hold for a copy sent after it.
