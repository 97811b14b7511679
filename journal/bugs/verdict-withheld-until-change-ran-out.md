# A change ran out before its sender had the verdict

**Found by** the model tester `gate2` (find 6).

**How it showed.** One line of a call was held for 33 s. Another counted as installed meanwhile, and a withdrawal on top of it was `clear`.

**Cause.** Its time ran from its recording.

**Fix.** The gateway, and Python for its earlier requests, renew such changes every 5 s without waiting for them. Those behind get `gate_again` after 30 s as before, so no two calls wait for each other for ever.

**Test.** `python/tests/test_installs.py`, and `fleet/installs/evidence.rs`.

**Cost.** `InstallStage::Withheld`, from format 2.
