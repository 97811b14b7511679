# Further ways in which a null route ends the page for a loop (partly open)

- **Found by** the model tester `bells`. Each time the alert was resolved, with a prefix lost everywhere.
- **Mended.** The loop had outlasted the history, and its host port was down. The stand-in for the cut before the loop had that port down too, so the loop didn't seem to have begun the outage.
  The alarm now keeps that its witness was reached before its step. Test: `loops::an_old_loop_that_is_stopped_while_its_port_is_down_…`.
- **Open, and not tried** for lack of time. Each has its `known_issue_…` in `tests/tracking/paging`.
  - Two subnets were under the one route that looped, and the one that the alert shows is put back. An aftermath follows one header, and has no step to retry (`loops.rs`).
  - The prefix is newer than a backup, and loops through the restore. Only black holes' witnesses are taken over (`restores.rs`).
