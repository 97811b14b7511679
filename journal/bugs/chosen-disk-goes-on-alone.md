# A restored disk went on alone after the other disks were lost

**Found by** a model developer, by reading, and then shown in the simulation.

**How it showed.** The restored node lost power just after its peers had copied it, so it was still marked as chosen. They went on, and then both lost their disks. The three began again from the backup, with no sign of the loss.

**Cause.** A chosen disk stood for every empty peer that answered. [An earlier fix](chosen-disk-outvotes-acknowledged-changes.md) took that for indistinguishable from a crash during the first copy.

**Fix.** It isn't. The log begins with an election, and a node stores the history before it votes. So once the chosen disk has its first term's entry, a quorum of disks names the history, however little they have copied.
If they don't, disks were lost, and the log waits for `log recover` like any other. So it does if a node that has campaigned is empty or damaged, since only a whole disk campaigns.

A copy of the chosen disk from before its first start, beside two empty ones, is byte for byte a first start. That is [old copies of most disks](../what-no-disk-can-show.md).

**Tests.** The simulation's `lost-disks`, where 5 of 18 seeds failed, and `rejoin/tests.rs`.

**Cost.** If most of its peers began with damaged, empty logs, or lose their disks during the first copy, a restart then needs `log recover` again.
