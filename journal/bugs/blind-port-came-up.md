# The gate recorded a route into a blind switch that had last reported the link as down

- **Found by** a model tester (`assayer`: `blind-port-came-up`).
- **It showed** as a recorded loop. A spine came back from maintenance, its report that the port was up was refused, and a leaf's gated route took that link again.
- **Cause.** The walk downstream of a change left out a link that either end had reported down, even if that end was the blind switch's.
- **Fix.** A state meets a blind switch if its action names a link to it that is up at the known end. So does a change that brings that end up (`unsure_links` in `engine/src/meet.rs`). A trace names such a switch too.
- **Tests.** `a_blind_switchs_port_may_have_come_up` and `so_it_may_for_a_trace` in `cli/blind_senders.rs`.
- **Cost.** Such changes wait, or are `unknown`, until the switch is known or the known end is reported down too.
- **A `no_live_port` that rested on such a port** was `unsafe`, since its witness stops short of the blind switch (found by reading). The shard now names that switch (`engine/src/unsure_ends.rs`), and the verdict is `blind_spot`
  unless another witness stands (`so_a_loss_at_that_port_is_only_suspected`). Neither verdict records the change.
