# A large call kept each gateway busy in turn, and was never answered

**Found by** the model tester `clients`.

**How it showed.** One bad route in a resync of 600,000 hung `submit`. Python sent a dry run of 600,000 lines to the other gateway once a second, for
ever.

**Cause.** A bad line was parsed several more times on the gateway's thread, which stopped its pulse. Sessions and Python left a silent gateway at
once.

**Fix.** A long line is parsed aside in all the ways that a refusal needs, and the result is kept. Sessions and Python give a grace that grows with
the input, and doubles with each move.

**Test.** `crates/gateway/src/core/tests/sizes.rs`, the test in `crates/client/src/session/driver.rs`, and
`test_a_gateway_that_a_large_call_keeps_busy_is_given_time` in `python/tests/test_connections.py`.

**Cost.** A paused gateway is left later: by 50 ms for each MiB of the longest line, or from Python by 100 ms for each MB of the call.
