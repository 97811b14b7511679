# Gateways followed a log that former members ran

- **Found by** the model tester `keeper` (`given-up-nodes-come-back`, `replaced-nodes-capture-gateways`). This round's histories made it: 09f60b3 is right.
- **It showed** after a recovery onto new nodes, when the two machines that were given up came back. At each election, gated changes were acknowledged by the old log and lost, and a loop was recorded as `safe`.
  Wiped former members that founded an empty log took the gateways over for good.
- **Causes.** A node yielded only to a restore that listed it, so those left out elected a leader. And with no leader at the moment, an uplink followed any that it could dial.
- **Fix.** A node that a peer's later restore or recovery leaves out stops, and then waits with its data whole. An uplink goes over to another log only if one of its last members leads it, or it is a later restore or recovery that has one of them.
- **Not chosen.** Never following a lower generation: real disks that come back after a drill have one, and so has a founding on wiped disks.
- **Tests.** `nodes_that_a_recovery_gave_up_stay_out_when_they_come_back`, `gateways_do_not_go_over_to_a_log_that_former_members_run`, and `nodes_that_a_peer_has_given_up_wait_unless…` for drills.
- **Cost.** After a restore in which every log node has a new name, gateways and verifiers need a restart. `/readyz` says so.
- **Left.** Nodes that can't reach any holder of the new log can't know of it, and neither can a gateway that reaches only them. Stop the machines that you give up.
- **Open** (found by the model tester `porter`: `namesakes-capture-gateways`, `kept-member-leads-old-log`). Gateways still follow the old log if its leader has a member's name: when new machines reuse the names, or when a node that was given up stays in the file
  and wakes while the chosen one is down. Changes are lost, and a loop passes. To try: compare addresses too, and never go back to a lower generation of the same founding once the later one has recorded a change.
