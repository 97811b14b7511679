# Large plans took the square of their changes

**Found by** a model developer, by reading for the known bug K62.

**How it showed.** In a release build, 12,000 changes that each came `after` the last took 858 MiB, and hadn't ended after 40 s. On a cluster that is the leader's memory. 10,000 host routes inside one changed aggregate took 1.2 s, and 40,000 took 11.

**Cause.** An `after` was spelled out as all of that switch's earlier changes. And each change was held against every member of its round.

**Fix.** An `after` names a stretch of one list. A round's members are indexed by prefix. The plans are the same.

**Tests.** In `crates/plan/src/relations.rs` and `members.rs`: the room for a chain is counted, and both are held against the plain way. They came with the fix, so only the commands above were seen to fail.

**Still open.** Each round goes through all the changes that are left, and on a cluster each try applies the earlier rounds again. So thousands of rounds still take their square. `--effort` doesn't count that, but the plan holds up no verdict, and ends when its sender hangs up.

**Cost.** None is known.
