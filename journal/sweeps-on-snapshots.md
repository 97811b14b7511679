# Sweeps for pages, on snapshots

A sweep loaded a copy of its shard from a log node, at the last sweep's position and at its own. [That took ten times its audit](audits-by-marks.md#what-bounds-the-misses), and the log node read every ACL twice for each shard.

Now the leader first has each shard keep a [snapshot](snapshots.md), waits until the verdicts are stored that far, and then asks for the sweep. The verifier keeps that snapshot as the next sweep's start.
Only the steps between them come from the log.

A snapshot is used only for its exact position and scope. After a failover, a change of judge or two million steps it is missing, and the sweep reads the log as before. That costs only time.
The crate's tests give every other shard no earlier snapshot, so the random models of paging cover both ways. Lapses always read the log, since they need premises and other shards' filters.

The cost is memory: a kept snapshot holds the old copy of each page that is written, up to one more copy of the shard. We didn't measure that, or the gain, on a cluster.

## Fault histories are still unsure above 250,000 rules

We didn't build exact ones. A date is sure only if an audit shows the cause absent on one side of the step. A sweep could do that by replaying from its earlier snapshot, but an audit takes seconds and a wave opens
several faults a second. It would also miss a fault that a safe step opens and another clears between two sweeps. Shards would have to audit what each step touched, whenever it changes a mark.
