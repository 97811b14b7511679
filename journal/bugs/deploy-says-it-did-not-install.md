# `deploy` installed a change, and said that it hadn't passed

**Found by** the model tester `clients`.

**How it showed.** Its first answer was lost, and another controller gated the same route. The resent line was `undone`, but was installed and confirmed.

**Cause.** `deploy` returned the verdict as it came.

**Fix.** Once `wait` has said `clear`, the other change waits for this one, so the verdict loses `undone`.

**Tests.** `python/tests/test_installs.py`.

**Cost.** None.
