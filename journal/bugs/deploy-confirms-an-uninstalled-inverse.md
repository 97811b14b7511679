# Python's `deploy` confirmed an inverse that nobody had installed

**Found by** the model tester `connect6` (find 8).

**How it showed.** The router got a gated route by itself, and its agent confirmed it before `deploy` could wait. `deploy` undid the change and confirmed the inverse. The next deploy was clear, and made a loop.

**Cause.** It took `not_pending` to mean that the change had run out of time, and so was never installed. It also means confirmed.

**Fix.** It confirms no inverse. The change that it gates again takes the inverse's place, or an agent says what the router has. The manual's recipe, the commands and the proxy confirm only what they have installed.

**Test.** `test_a_deploy_confirms_no_inverse_of_a_change_that_another_has_seen_installed` in `python/tests/test_installs.py`.

**Cost.** In that race `deploy` returns `unknown` (`pending`), and overlapping changes wait until the agent takes the inverse back, after 30 s. With no agent, a second try whose install fails leaves an inverse that has to be confirmed.
