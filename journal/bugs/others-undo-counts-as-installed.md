# Without TLS, any undo said that nothing was installed

**Found by** the model tester `gate2` (find 5).

**How it showed.** An operator undid an installed change before its confirmation. The inverse was not pending, and a loop was `clear`.

**Cause.** That word was inferred from the sender's name, and no name equals no name.

**Fix.** The sender says it: `undo --not-installed`, which `deploy` gives.

**Test.** `python/tests/test_installs.py`.

**Cost.** `Request::UndoOnTerms`, from format 2. A script without the flag holds up overlapping changes for 30 s after a failed install.
