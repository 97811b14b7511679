# Four limits of the log that no fix can remove

These were known limits of the last release. Each was checked again, by argument. No code changed for them.

**Old copies of a majority of disks lose changes.** Take a run that stops at time T, and one that goes on and is then put back to copies from T. The disks are the same, byte for byte. The first must resume, so the second does too.
With two of three rolled back, the third may be one that was cut off since T, and the same holds. If the third has more and is heard, the floor keeps what it has. So only changes that no disk has are lost.
Gateways and verifiers that ran on might notice, but they have no copy of the changes, and a power cut silences them too.

**A recovery from a minority loses what only the lost disks had.** A change is acknowledged on two of three disks. If those two are gone, nothing has it. Acknowledging on all three would make any one failure an outage, which breaks another promise. The log waits, and the operator must name the nodes to give up.

**A restore loses what came after the backup.** The backup doesn't have it. Where another node's disk does, that disk is kept in `set-aside`, and `log recover` is the command to use. The lost changes can't be listed if no disk has them.
If a disk has them they could be, and if all gateways and verifiers restarted, `status` could learn from it where the loss ends. That part is possible, and isn't built.

**With three nodes and one down, a second can't restart.** A is down, and B restarts. In one run B's disk is whole, and nothing was acknowledged without C. In another, A and B acknowledged a change while C lagged, and B's disk is then put back to a copy from before.
B and C see the same disks and messages in both. To go on in the first is to lose the change in the second, with only one bad disk. Anything that B stores to tell them apart is rolled back with the disk, and anything in its memory goes with a power cut.
For a restart without a reboot, a mark outside the data folder could tell them apart, as [weighed before](../log-outages.md#a-restart-with-one-gone). So the proof covers power cuts and moved disks, and a plain restart is a matter of availability that stays open. Five nodes have no such wait.
