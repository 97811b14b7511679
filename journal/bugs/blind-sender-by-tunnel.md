# The gate passed harm to packets that a blind switch tunnelled

- **Found by** a model tester (`copies`: `blind-sender-by-tunnel`).
- **It showed** as a recorded null route at a border, to which a blind leaf had moved a tunnel.
- **Cause.** The walk from a blind switch's links took only bare packets.
- **Fix.** In a network with rewrites, every switch's route lookup is one more place where its packets may arrive.
- **Tried first,** on paper: only the switches with a `decap` route. The tenant's shard doesn't know of one that no known rule sends to, as in this find.
- **Test.** `a_blind_switch_could_send_through_a_tunnel_if_the_network_has_any`.
- **Cost.** With rewrites and a blind switch, a change after which packets fare worse from any switch needs an `expect`, even if no tunnel ends there.
- **Left.** A blind switch that makes the network's very first tunnel. A change that moves a tunnel's end, where only a blind switch uses that tunnel.
