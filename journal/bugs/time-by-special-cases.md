# A leader's wrong clock came back through silences and first votes

**Found by** the model tester `copies`, with three scripts. Earlier fixes had made two of them.

**How it showed.** One dead source in five kept a new leader's fast clock in force, and every live switch was stale. An untimed change was dated 8 s ahead
although the sources had outvoted the leader. When all sources fell silent, a slow leader's clock took over, and a phantom followed.

**Cause.** Silent sources, backlogs and unheard sources each had a special case, and each of those fell back on the leader's clock.

**Fix.** One rule, in `crates/order/src/clock.rs`: the time is the leader's until most sources outvote it, and silence changes nothing. Each source keeps its best vote.
The time from before a backlog comes from those votes, so the leader's clock is no longer taken for one that the sources bore out.

**Test.** `crates/order/tests/cluster_time.rs` draws leaders' clocks, dead and wrong sources, silences and backlogs. 347 of its first 400 seeds failed before.
It also showed that a slow leader's time fell with any majority's delay.

**Cost.** If most sources die with wrong clocks, their time stands until they are retired or the leader changes. Clocks that step back to a time that isn't the leader's are taken for a backlog for 90 s.

**Tried first.** One remembered time for all sources. It outlived the majority that had set it. Forgetting it once the sources agreed with the leader failed too: a growing backlog passes through that point.

**Later.** A fast leader still dated untimed changes by its own clock until 2 s after it was outvoted, and always with under three sources. The verifiers' clocks now have one vote together, which bounds how far the time goes back in both cases.
A first draft counted verifiers that hadn't connected yet as agreeing, which would have kept a fast leader's time for 90 s. `fleet/backlogs.rs` tests that.

**Left.** Nodes that are all fast hear just what right ones hear from a backlog, and the two need different dates, so the reports can't settle it. The last test in `cluster_time.rs` is expected to fail.
