# Behind a load balancer, clients stayed on a gateway that was cut off

**Found by** the model tester `clients`.

**How it showed.** `watch` never showed a later loop, and `submit` never answered, while new clients worked.

**Cause.** A client's pulses and its calls had a connection each, which the balancer led to different gateways.

**Fix.** The Rust client listens to pulses on both. After 4 s without a leader on either, it dials on the side, and moves only once both new connections show one, so a real outage moves nothing. Connections that can carry no pulses, Python's and the bare ones, are closed by a gateway that has had no leader for 5 s.

**Tests.** `python/tests/test_outages.py`.

**Cost.** Twice the pulses. In a long outage Python sends its call again every 5 s. Behind a balancer it still leaves a *paused* gateway only at the balancer's own time-out.
