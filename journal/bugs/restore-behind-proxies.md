# Gateways refused a restore in place if log nodes dialled each other through proxies

- **Found by** the model tester `quartermaster`, in [this round's fix](given-up-nodes-come-back.md).
- **It showed** as a `/readyz` that stayed at 503.
- **Cause.** Each leader named the members by the addresses that it dials, so two leaders had none in common.
- **Fix.** It also gives each member's own address, in the `listen` field that the message already had.
- **Test.** `gateways_follow_a_restore_although_each_log_node_has_its_own_way_to_its_peers`.
- **Cost.** None.
- **The model tester `marshal` found in the fix** a lost change: old and new machines that both listed themselves at `0.0.0.0` took a gateway back to the old log. Own addresses now count only for a later restore (`machines_that_share_their_own_addresses…`).
  So behind such proxies, gateways need a restart to follow an earlier log or a new founding.
