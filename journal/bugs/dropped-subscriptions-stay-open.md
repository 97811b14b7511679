# The proxy never closed a subscription that it had dropped

**Found by** fixes8 (3), a model tester.

**How it showed.** A switch that serves two gNMI subscriptions refused the proxy's new third reading, and was unmodelled for good.

**Cause.** The stream of requests never ended, and that kept the call open after its responses were dropped. The third reading made this older leak matter.

**Fix.** `Connection::listen` ends the requests with the responses. The P4Runtime stream that watches for a restart uses it too.

**Test.** `a_subscription_that_is_given_up_is_closed` in cli's `proxy/telemetry.rs`. Without the fix it was still waiting when we stopped it after 45 s.

**Cost.** None.
