# Samples begin an alert, and only a sweep ends it

This is the leader's half of the paging design. What a sweep lists, and why, has its own entry.

## The problem

In 0.6.0 each unsafe verdict became an *alarm*, which was followed until a dry run on the shards showed that nothing of its change was left. Audits backed the alarms up, with excuses and ages of their own.
Two mechanisms could each begin and end an alert, and neither knew what had once been delivered. About thirty entries in `bugs/` mend the seams between them, and 22 tests of wrong pages were still expected to fail (rows L35 to L63).

## What was built

One record, `pages`, holds the sweep's debts, the samples and the outages.

- A **sample** is one witness. It fires if a replay of its header finds no break for `--after`.
- An **outage** is a sample that has fired. Only a sweep that doesn't list it ends it.
- Each sweep samples whatever it lists that doesn't page yet.

The third rule is what made the code small. A sample may be dropped for any reason, since the cost is only a later page. So there is no queue for storms, and a sample that meets an `expect`, a link's declaration or the end of an unmodelled rule is simply left to the sweep.

## Options

| question | tried or weighed | chosen |
|---|---|---|
| Are verdicts sampled at once, or when they come of age? | At once needs no record of times. But with 10,000 kept and `--after 10s`, over 1,000 unsafe changes a second evict every sample before it is due | When they come of age. A new leader has no times and waits afresh, while the sweep's samples, which are stored, keep their age |
| Do waived witnesses become samples? | Without them the code is shorter, but a page at a waiver's end would wait for a sweep and then for `--after` | Yes, up to 1,000 |
| Does an alert get new labels when its root cause changes? | 0.6.0 did so, which paged twice for one outage and left a gap between the two (L46) | It keeps them. `faults` lists the id as long as it pages |
| Does `faults` list a lost prefix with alerts off? | Listing only what fires keeps `faults` equal to `audit` for those who have no webhook. But the console then calls a network healthy whose rack is lost | Always, after the audit's lines, marked `beyond_audit`. So a full `faults` waits for a sweep too |
| When do sweeps run with alerts off? | Always, at a tenth of the time, would cost every cluster that never pages | When the log is calm, someone asks, the history is half full, or ten minutes have passed |
| How is a late post put right (L48)? | Numbering posts helps only receivers that look at the number, and a number doesn't survive a restore | Each group's whole state is repeated every 5 minutes. Posts carry `sentAt`, by the cluster's time |

## Wrong guesses

The old scenes were kept as the judge. On the first run 31 of 159 failed.

- **"A sweep's list of root causes is enough for second outages."** If the second change's witness is mended and another of its prefixes isn't, no sample is left. Now a destination that a paging cause begins to list is sampled, and counts if its finding began since the last sweep.
- **"A finding that comes back can join its alert."** If another rule brings it back between two sweeps, the alert blamed a rule that was gone. A later verdict for the same finding now takes the alert's place.
- **"The step to blame lies after the last sweep."** Not if a waiver, or another witness, hid the finding from that sweep. The replay goes 20,000 steps further back.
- **"A position names a step."** After a restore the lost log's debts and the new log's share positions, and two outages shared an alert. The switch is now part of the key.
- **"An alarm's undo names what was delivered."** Only if it sets a route. An upgrade from the real 0.6.0 ended an alert early, because a longer null route is undone by a deletion. My hand-made alarms had hidden that. The upgrade now asks the tables what the undo would deliver.
- **"A newly listed destination is a second outage."** On real routers a rack's withdrawal paged twice, since its gateway's /32 is listed apart. One that lies inside an outage's own routes is now passed over.
- **"An outage's witness is its own."** Each sweep gives it its root cause's latest, which may be a second outage's, and that one then never paged. Likewise a loop that shrank into a cause which paged for another prefix lost its alert. A model tester found both by comparing with 0.6.0; the random test had found neither.
- **The sieve missed a rewrite that was a route.** The replay dropped the filters that only a translated source meets. The scene for it was there already.

## Measured

One run each, with dev builds on four busy cores, three switches and `--after 2s`. One change discards 20,000 prefixes, and another brings them back on a second port.

| | 0.6.0 | now |
|---|---|---|
| From the verdict to the page | 2.6 s | 2.2 s |
| From the repair to the end | 15.2 s | 4.4 s |

The cost of sweeps in a large network, with alerts on or off, wasn't measured here.

One run of 0.6.0 with a short retention and a flood had missed pages, and a failed `plan` (L100, L101). Its record is gone. `short_history` makes such a run, with 100 changes retained, and shows neither on the new code.
`plan` reads no history on the leader, so it was given no hold on any.

## Memory

Once, on one saturated core, 0.6.0's leader grew to 2.2 GiB and dropped no history. Its alarms held the whole history while they ran on a thread of the lowest priority, which such a core never runs. That is by reading; it wasn't reproduced.
A look now runs at normal priority, seeks breaks for a second at most, and then rests. Between looks only the position of the last stored sweep is held, and `max_mib` wins over that.

## What a second reader found

A model written from docs/faults.md alone gave twelve prefixes random histories side by side, on a real cluster with a receiver, and compared what the alerts *name* with what must page.
The random test had not shown these three, which 0.6.0 got right. `paging::overlaps` has each.

| wrong answer | cause | now |
|---|---|---|
| A second outage with a standing root cause never paged, if its address was the lower | A sweep came before its sample was due. The first alert kept its own destinations but took the sweep's witness, which was the second outage's, and so spoke for it | An alert speaks for its witness only if it names that destination |
| An alert ended when its root cause became one that already paged for another prefix | Only a cause with no alert could be an heir | So can one whose alerts are all for other destinations |
| An alert for a loop ended when a later change, with an `expect`, only added or took away another cycle | A loop's cause names its switches, so the loop looked new, and was accepted | It isn't accepted while a step of an unexpected loop stands |

The third has a price: if the mistake is then mended and the expected cycle is left, that goes on paging, since acceptances are kept by cause and not by finding.

## An `expect` for unused addresses was lost in an upgrade

A null route for unused addresses, expected under 0.6.0, paged when they came into use after the upgrade. It showed among 22 stories, and not alone.

The upgrade took acceptances from 0.6.0's open faults, and began sweeping where its stored alarms had got to. No audit lists a fault for unused addresses, so only the step itself had that `expect`.
Alone, the story gave 0.6.0 no reason to store its alarms, so the first sweep began before the step. Any alert after it moved that start past it.
With 0.6.0's binary, the story alone was right, and beside one paging null route it paged falsely. With the mend that pair is right too (one run each).

| option, by reading | why not |
|---|---|
| Begin the first sweep at the oldest step | It would owe again what a waiver had retired, and a long replay may drop acceptances that 0.6.0 had stored |
| Accept each null route that a retained step expected | A prefix that later fell into it by mistake would be silent |
| **Sweep the earlier steps apart, and keep only what that accepts** | Chosen. The first sweep reads all the retained history, and holds it until then. That wasn't timed on a large one |

If 0.6.0 had dropped the step from its history, nothing has the `expect`, and the null route pages until it is waived.

## The backup's alerts after a restore

The timer described here was [replaced later](alerts-follow-destinations.md#the-backups-alerts).

A restored outbox posts nothing for `--after`, or a minute if that is less. If resyncs take longer, an outage that was mended since the backup still pages. That is open.
A second reader looked for an invariant to replace the timer, and found none. These were weighed by reading, and none was built.

| option | why not |
|---|---|
| Post nothing until every switch has resynced | One dead switch silences the cluster |
| Hold back only the backup's alerts until then | A real outage is silent if its page never arrived, or its Alertmanager has restarted. A plain receiver is sent whole groups, and may take what is left out as resolved |
| Hold back those that an Alertmanager doesn't list | It lists neither one that was resolved nor one that it has forgotten |
| Hold back those that a surviving disk's outbox had ended | It needs such a disk, and the outage may have come back since. This is the most promising |

Until a switch resyncs, the restored cluster has the same facts whether its outage was mended or not. So any rule risks either the false page or the silence, and the timer at least bounds the silence.

The reading did find that the end of the wait was no reason to store the outbox. If nothing was posted and a switch had yet to resync, each new leader waited again, and held up real pages. It is now stored.
A leader that is replaced before the wait is over still makes the next begin it again.

## Reference

The details that the manual leaves out, as of 413c3f24.

### What pages

An alert depends on the present tables, the waivers and one record in the log.

- A **sample** is one witness, from a verdict, a late finding or a sweep. Once it is as old as `--after`, the leader replays the steps for its header. It pages if its finding has had no break.
- A **sweep** lists every fault that should page. Only a sweep ends an alert, by not listing it.
- An alert with more destinations than it can name goes on under a new root cause that may have one of them.
- Whatever a sweep lists that doesn't page yet becomes a sample. So in a storm the leader keeps only the newest 10,000 samples, and the rest page later.
