# Gateways followed a log that former members ran

- **Found by** the model tester `keeper` (`given-up-nodes-come-back`, `replaced-nodes-capture-gateways`). This round's histories made it: 09f60b3 is right.
- **It showed** after a recovery onto new nodes, when the two machines that were given up came back. At each election, gated changes were acknowledged by the old log and lost, and a loop was recorded as `safe`.
  Wiped former members that founded an empty log took the gateways over for good.
- **Causes.** A node yielded only to a restore that listed it, so those left out elected a leader. And with no leader at the moment, an uplink followed any that it could dial.
- **Fix.** A node that a peer's later restore or recovery leaves out stops, and then waits with its data whole. An uplink goes over to another log only if one of its last members leads it, or it is a later restore or recovery that has one of them.
- **Not chosen.** Never following a lower generation: real disks that come back after a drill have one, and so has a founding on wiped disks.
- **Tests.** `nodes_that_a_recovery_gave_up_stay_out_when_they_come_back`, `gateways_do_not_go_over_to_a_log_that_former_members_run`, and `nodes_that_a_peer_has_given_up_wait_unless…` for drills.
- **Cost.** After a restore in which every log node has a new name, gateways and verifiers need a restart. `/readyz` says so.

## The old log had a member's name

- **Found by** the model tester `porter` (`namesakes-capture-gateways`, `kept-member-leads-old-log`), in the fix above.
- **It showed** when new machines reused the names, or when a node that was given up stayed in the file and woke while the chosen one was down. Gateways went back to the old log, changes were lost, and a loop passed.
- **Causes.** An uplink took a leader with a member's name as proof that its log had ended. But one member is no majority, and a name is no machine.
  And an old node took the chosen one for silent, since they disagreed about its address, so it never learned that it was given up.
- **Fix.** An uplink goes over to a log that is no later restore only if that has the same members, by name and address. Its leader then has a majority of them, so the log that was followed can't be running.
  An uplink that starts asks the nodes of its file that aren't the first leader's members whether they hold a later restore. A node stops if a peer's later restore, and that peer's file, have its name at another address.
- **Not chosen.** Going back for as long as the new log has recorded nothing. The gateway would record changes in the old log, and leave them there when the new one returns.
- **Tests.** `upkeep::given_up` in the command tests, `only_a_later_restore_may_have_other_members` and `a_node_whose_name_a_restore_has_given_to_another_is_given_up`.
- **Cost.** Gateways and verifiers need a restart to follow an earlier log or a new founding that has other members.
  A start takes 2 s more if the file lists a silent node that is no member. There is a new service, `lineage`, which earlier builds turn away; the protocol is the same.
- **Left.** The old nodes reach no holder of the new log, and a gateway starts, or was cut off throughout, and hears none either. All of them then hold and hear just what they would if the chosen node were merely down, when they must go on.
  `known_issue_nor_does_one_that_starts_with_the_old_file` shows it. Stop the machines that you give up.
