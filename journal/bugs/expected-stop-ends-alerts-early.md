# An expected stop of a loop ended the alert of a prefix that was still lost

- **Found by** the model tester `bugler`, in two ways. Stopping a /16's loop resolved the alert of a /24 inside it. And a stop that was rolled back still excused the next null route.
- **Cause.** 2f760abe's fix for [an alert that goes on](expected-stop-pages-for-good.md) retired the whole route, with the longer ones in it, and for good.
- **Fix.** That part is undone. A sound one needs an excuse that leaves out longer routes, which an `expect` can't say, and must follow rollbacks for every black hole.
- **Tests.** `loops::it_goes_on_if_that_change_is_rolled_back` and the one after it, in `tests/tracking/paging`.
- **Cost.** The older bug is open again.
