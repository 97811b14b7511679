# Races in the process tests

**The problem.** CI had failed by a race, so we ran the process tests again and again: five to eight at a time on four cores, and then with the nodes at a lower priority than the commands. None of 1,366 runs failed. What follows came from reading, and from one run of CI at a load of 600 to 700.

**Members that weren't committed.** A status showed a node as replaced as soon as the entry was written. An operator who took it away then could stop the log. The simulation's `members` does that as the leader fails. The first four seeds all hung, and all twelve pass now that a status shows the committed voters.

That change first weakened `log recover`, which asked its peers for the voters alone. A peer may not have heard of the commit, so it now counts nodes that are being added too.

**A replay that gave up.** A test hung with the cluster idle, which looked like a stall. Its replay had answered 4,155 lines with `held`, as it does after two idle seconds once its trace is over, and the other sender needed them. Pausing that sender 1,500 lines before its end hangs the old test in the same place. The trace now never ends, and the test passes that pause.

**`SIGSTOP` isn't instant.** On busy cores, a process of seven threads still had one that hadn't stopped in 104 tries of 200, for up to 6 ms. No failure was traced to it, but the harness now waits for a node's threads.

**A wrong guess.** Three tests seemed to need a change delivered within a short `--deadline-ms`. They passed with a deadline of 0.

**Not mended.** These failed only at that load. The first five then passed eight runs each.

| test | what happened |
|---|---|
| Two of the agent, with 5,000 routes or more and a comparison each second | The switch stayed blind for 180 s. Our guess is that comparisons took over a second, and left no pause |
| `overload::lists::in_a_message_…` | A call of 8 million lines ended as `Unknown`. The cause isn't known |
| `measure::bench_gives_each_roles_costs_…` | 14 of 521 changes were unanswered after 60 s |
| `proxy::a_write_that_misses_its_deadline_…` | A write of its setup missed the 3 s deadline |
| `upkeep::disks::verifiers_are_rebuilt_…` | Its setup didn't drop 3,000 changes in 180 s |
