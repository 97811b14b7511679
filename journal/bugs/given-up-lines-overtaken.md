# Lines with no `seq` passed earlier ones that had been answered `held`

- **Found by** a model tester (`tally`: `given-up-lines-overtaken`, `held-lines-overtaken-after-failover`).
- **It showed** as a table that ended with a file's first value and not its last, after a stuck call had given up, or a gateway had died while it answered `held`.
- **Cause.** A line that is given up leaves the gate, and nothing else knew that its switch's later lines must follow it.
- **Fix.** The call remembers those switches, and answers their later lines `held`. The Rust client does the same before it opens another call, and the API's manual tells other clients to. Python's sliced `submit` already stopped there, but said `deadline` with no deadline, and now says `held`.
- **Tests.** `lines_with_no_seq_do_not_pass_those_of_their_switch_that_were_given_up` in the gateway's core, the last in the client's `outbox/tests.rs`, and the last two in `python/tests/test_resends.py`.
- **Cost.** None.
- **A gRPC client that resent only the later lines** still reordered them. The leader now remembers each line that it drops while held, and answers its submission's later ones of that switch `held` until it has come again
  (`gate/src/given_up.rs`; `a_line_with_no_seq_stays_behind_an_earlier_one_that_its_call_leaves_out`). It keeps 262,144.
- **A new leader didn't know of them.** They are now logged ahead of the `held`, as `gate.held-lines`, until they are decided or replaced (`gate/src/held_lines.rs`; `cli/held_lines.rs`).
  That costs such an answer one entry of the log, of up to about 240 KiB.
- **One long submission crowded the others out** of the 4,096 that the log kept. It now also keeps 4,096 that are each the first of a switch in its submission (`and_however_many_others_of_one_switch_are_held`).
- **The first line wasn't always enough:** a client may resend it, and leave out the second (`and_if_it_is_the_second_of_three_that_is_left_out`). The lines are now logged in pages of 1,024,
  so the log keeps as many as the leader does, and a `held` costs one page.
- **What stays the client's task.** A line that got `deadline` may have reached no node, so the client must send it again ahead of its switch's later ones.
