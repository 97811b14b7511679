# The gate passed harm to packets that a blind switch tunnelled

- **Found by** a model tester (`copies`: `blind-sender-by-tunnel`).
- **It showed** as a recorded null route at a border, to which a blind leaf had moved a tunnel.
- **Cause.** The walk from a blind switch's links took only bare packets.
- **Fix.** In a network with rewrites, every switch's route lookup is one more place where its packets may arrive.
- **Tried first,** on paper: only the switches with a `decap` route. The tenant's shard doesn't know of one that no known rule sends to, as in this find.
- **Test.** `a_blind_switch_could_send_through_a_tunnel_if_the_network_has_any`.
- **Cost.** With rewrites and a blind switch, a change after which packets fare worse from any switch needs an `expect`, even if no tunnel ends there.
- **A moved end.** A change that leads a delivered address to another `decap`, from a blind switch's links, is harm too, since no shard has both the tunnel and what it may carry
  (`the_end_of_a_tunnel_that_a_blind_switch_could_use_does_not_move`). So while a switch is blind, moving a tunnel's end or adding an anycast one needs an `expect`.
- **Followed by** [blind-first-tunnel](blind-first-tunnel.md).
- **A new end** passed and looped, as the model tester `bailiff` showed. It is harm too now (`a_blind_switch_could_use_a_new_tunnel_end`), so one that a blind switch can reach needs an `expect`.
  The first fix counted only the step that adds the end, and the model tester `proctor` did it in two. So the first route to a standing end counts too, and needs an `expect` even if it is a repair.
