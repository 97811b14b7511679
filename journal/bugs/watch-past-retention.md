# Python's `watch` from a dropped position asked again for ever

**Found by** the model tester `routers`.

**How it showed.** Over HTTP, a watch from a position that retention had dropped got status 200 and a broken stream, which Python took for a gateway's failure.

**Cause.** The leader said that the watch started where it was asked to, and failed only at the first page, after the headers had gone.

**Fix.** It says where the retained history starts, so the gateway refuses the call with 400.

**Test.** `test_a_watch_from_before_the_retained_history_is_rejected` in `python/tests/test_watch.py`.

**Cost.** None. A watch that resumes inside the last position dropped fails too, since it may have missed entries there.
