# Each broken call made `submit` wait anew before it gave up held lines

- **Found by** `more_lines_behind_a_typo_than_a_gateway_holds_are_all_answered`, which failed once under load, with no output kept.
- **It showed,** when a model ran that scene with nodes paused at random, as `deadline` in place of `held`, in one run of eight with a deadline of 100 s. No verdict was wrong or out of order.
- **Cause.** A call must be stuck for 5 to 10 s before its held lines are given up, and only if the client has asked for that. The client asked only if the call just before had told it of a hold.
  So a call that broke early cost two such waits. That this is what failed the test is likely, but not shown.
- **Fix.** The client asks in every call, once its whole input is in order. The test now prints the first verdict that differs.
- **Test.** `a_call_that_breaks_before_it_hears_of_a_hold_does_not_undo_giving_up`.
- **Cost.** None. Each new call still waits once.
