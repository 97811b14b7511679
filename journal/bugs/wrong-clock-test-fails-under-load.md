# The test of a gateway's wrong clock failed under load

**Found by** the test suite, and explained by the model tester `time`.

**How it showed.** `a_gateways_wrong_clock_causes_no_phantom` got an `unsafe` verdict now and then.

**Cause.** Its two replays each count from their own start. If the first started over a second late, the loop was real.

**Fix.** The second starts only once the first is a source.

**Tests.** The same test, with the same checks.

**Cost.** None.
