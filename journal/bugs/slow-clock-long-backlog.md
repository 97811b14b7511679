# The gate passes in a long backlog if one sort of node is slow (open)

- **Found by** a model tester (`horologe`). 01cb2caa has it too.
- **It showed** as a loop that the gate recorded, in a backlog of 5 s, while either the log nodes or the verifiers were 10 s slow. The backlog had lasted over 90 s, or no prompt report had come before it.
- **Cause.** `Clock::latest_us` takes the earlier of the leader's clock and the verifiers', so either alone opens the gate.
- **Not mended, and no fix was tried.** Taking the later one would let one fast clock delay every question, or shut the gate, which `no_question_waits_for_a_fast_leader…` forbids. The readings of the moment can't tell the two apart. A fix would have to remember that the sources fell behind while the nodes' clocks didn't jump.
- **Tests.** `known_issue_questions_wait_for_a_long_backlog_under_a_slow_leader` and the one after it in `order/tests/cluster_time.rs` are expected to fail.
