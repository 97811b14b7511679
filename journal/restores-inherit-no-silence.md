# A restored log inherits reasons to page, and never reasons for silence

This replaces [debts-through-a-restore](debts-through-a-restore.md). A model reviewer proposed the rule, and a model engineer built it.

## The problem

0.8.0 tried to go on from the lost log as if nothing had happened. It adopted that log's debts, its acceptances and its alerts' labels, and decided by clocks and lineages which copy knew best.
Nine rows of the known issues came from that, and each of the last three rounds of testers found more. An acceptance is about tables that the restored log doesn't have yet, so it needed a second account, a rule for first resyncs, and one for each order in which copies, resyncs and edits can come.

## What was built

- **Debts are a union.** Each is kept with its VRF's name and its log's generation, and is given to every sweep until one has begun after the last resync.
- **Retirements are ordered by generation.** One of generation G holds for the debts of earlier ones. They are sets of destinations, in a blob of their own, so they grow with the address space and need no limit.
- **No excuse is adopted.** The backup's own are cut down to what each copy had kept, and to what no lost alert names. Without that, a drain that was mended and then came back as a mistake would be silent.
- **Outages of the backup become samples again,** and a sample waits while every way into it crosses a switch that still has the backup's tables. That took the place of the outbox's holds and namesakes.

| option | why not |
|---|---|
| Retirements with times, dropped when the address is delivered again (the reviewer's design) | Two leaders' clocks would decide, and the backup's last steps are dated only after the restore. Dropping them needs every shard to be sent all of them. Generations need neither |
| Drop all the backup's excuses | Simplest, but every standing drain would page after each restore |
| Wait only for the switch that loses the packet, as before | A route of the backup into a resynced dead end pages |
| Wait for all switches of the witness | One rack that never resyncs would hide an outage that the others see. So the tables are walked again from the known entries |
| Keep the lost topology in the copies, to tell a missing switch from a typo | It is large, and gone with the disks. An hour's warning needs no evidence |

**The cost.** A lost `expect` pages until it is waived. A real fault behind one resynced spine waits for the first entry switch that sends into it. A route out of an undeclared port that was installed while the cluster was down only warns for an hour.

**Wrong guesses.** At first only debts that were due were inherited. But one that an expected change holds back is a reason to page later, and a test of 0.8.0 showed the miss.
Records of 0.7.0 name no log, and their sweep's time was taken to tell whether a restore had come since. One that was just made from 0.6.0's blobs has no time, so an old restore looked new, and a firing alert ended. The archives' test found that. The outbox's generation decides now.
A waiting sample was first released when the switches of its witness had resynced. The fuzzer of `operator9` then saw a page for half a second: the resync had mended that path, and the header was still lost on another stale switch. So each look walks the known tables.

**Checks.** `finds/operator9/restore-rows.py` has five of the rows with real processes. Each shows on 0.8.0, and none does now.

## A stale switch that catches up

A suspected loop paged once the leader called its switches known past the loop's beginning. Three things could make that too early. The leader knows of a report before the ledger has it. A report that is held for a moment gives its switch a new cause, with a new date. And a sample that begins anew may keep an earlier time.
A switch now counts as known only once the cut of the last verdict has reached the position at which the leader said so, any cause but staleness counts from the start, and the step's own stamp is used.

## What has no fix

- **A lost prefix that nothing names.** If it is newer than the backup, every disk is lost and no Alertmanager has its alert, then the tables after the resyncs are those of a network that never had it. The same inputs must give the same answer, and paging would mean paging for all unused addresses.
- **An alert that goes on firing if 0.7.0 restores a later cluster.** 0.7.0 ends alerts without the label `cluster`, and only its code runs then. Leaving the label off would bring back the bug that it mended, in which one cluster resolves another's alert. The same goes for 0.8.0 and `serial`: so restore with this release, or silence what is left.
- **What only the lost log had expected or retired** pages again. That is true of the restored log, in which nobody has said that it is meant. Guessing otherwise is what hid outages.
