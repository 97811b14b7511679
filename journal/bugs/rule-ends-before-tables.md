# An agent's switch counted as known between the end of its rule and its tables

- **Found by** a test that failed once, and a model tester who read the change that had been made to that test.
- **It showed** as a firm `trace` on the routes from before zebra had connected. A gated change that waited for the switch would have been judged on them too.
- **Cause.** The rule ends in a change of its own, so that the next gets a firm verdict. That change, and the progress report after it, ended the switch's staleness.
- **Fix.** Neither says that the tables are known any more. The next change does.
- **Tried first.** The test was made to wait for the resync, which hid the bug. It is back as it was. Holding the progress report alone isn't enough, since a timed change implies one.
- **Tests.** `order/tests/ended_rules.rs`, `progress_does_not_pass_the_end_of_a_rule…` and `the_recorded_routes_stay_under_a_rule…`.
- **Cost.** A change that only deletes an unmodelled rule waits for its agent's next progress report, 10 ms later.
