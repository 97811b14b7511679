# The gate recorded a route into a blind switch that had last reported the link as down (partly open)

- **Found by** a model tester (`assayer`: `blind-port-came-up`).
- **It showed** as a recorded loop. A spine came back from maintenance, its report that the port was up was refused, and a leaf's gated route took that link again.
- **Cause.** The walk downstream of a change left out a link that either end had reported down, even if that end was the blind switch's.
- **Fix.** A state meets a blind switch if its action names a link to it that is up at the known end. So does a change that brings that end up (`unsure_links` in `engine/src/meet.rs`). A trace names such a switch too.
- **Tests.** `a_blind_switchs_port_may_have_come_up` and `so_it_may_for_a_trace` in `cli/blind_senders.rs`.
- **Cost.** Such changes wait, or are `unknown`, until the switch is known or the known end is reported down too.
- **Left, and not tried.** By reading, a `no_live_port` that rests on such a port is `unsafe` and not `blind_spot`.
