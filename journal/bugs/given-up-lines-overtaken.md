# Lines with no `seq` passed earlier ones that had been answered `held`

- **Found by** a model tester (`tally`: `given-up-lines-overtaken`, `held-lines-overtaken-after-failover`).
- **It showed** as a table that ended with a file's first value and not its last, after a stuck call had given up, or a gateway had died while it answered `held`.
- **Cause.** A line that is given up leaves the gate, and nothing else knew that its switch's later lines must follow it.
- **Fix.** The call remembers those switches, and answers their later lines `held`. The Rust client does the same before it opens another call, and the API's manual tells other clients to. Python's sliced `submit` already stopped there, but said `deadline` with no deadline, and now says `held`.
- **Tests.** `lines_with_no_seq_do_not_pass_those_of_their_switch_that_were_given_up` in the gateway's core, the last in the client's `outbox/tests.rs`, and the last two in `python/tests/test_resends.py`.
- **Cost.** None.
- **Left.** The cluster can't tell that a gRPC client has left out an earlier line, so one that resends only the later lines still reorders them.
