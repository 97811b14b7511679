# A new leader took a backlog for its own fast clock

- **Found by** a model tester (`sirens`: `backlog-across-failover`).
- **It showed** as a loop that never existed. Every clock was right, all reports were 5 s late, and the leader changed.
- **Cause.** The new leader had never heard a prompt report. After 2 s it believed the sources, and dated an untimed change 5 s back.
- **Fix.** The sources alone can't tell a backlog from a fast leader, but the verifiers can: their reports carry their clocks, and no backlog of the switches delays those. For the longest backlog, 90 s, the time goes back no further than most of those that have been heard.
- **Not chosen.** Letting every new leader's clock stand that long, which one wrong clock would turn into phantoms. Logging that there is a backlog, which misses one that begins with the failover.
- **Test.** `fleet/backlogs.rs`.
- **Cost.** If the leader and most verifiers are all fast, as on one machine, untimed changes are dated ahead for 90 s after a change of leader, not 2 s.
