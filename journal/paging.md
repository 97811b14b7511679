# What pages

## The problem

Alerts followed root causes. So an outage was silent if its cause already stood: a rack with no route to one loopback could lose
any other route unheard, and so could a second loop between the same switches. A prefix that was lost everywhere has no cause at
all, since nothing delivers it. And a brief finding beside a waived one paged at once, by the old fault's age.

The causes came from a [survey](fault-tracking.md), a second engine in the leader. In a bad deploy the leader used 28 times a follower's processor time.

## Options

Only the last was built. The survey, which it replaced, is in 8139b30.

| option | why not |
|---|---|
| Finer ids: a cause and a prefix | One lost default route is millions of alerts, and an audit lists only a few prefixes. It keeps the survey |
| Move the survey to a follower | Followers are on the commit path too, and its cost in an incident stays unbounded. It mends no silence |
| Judge the net change of the last `--after` as one step | Exact, but that is 200,000 changes in a wave, on all tables, several times a second |
| Follow each verdict's witness until it is gone | A verdict has one witness of a kind. Mend that prefix, and the change's other thousand are silent |
| **Follow the witness, and when it is gone, have the shards take back what is left of the change and make it again** | Chosen |

A witness is followed by its findings, not its path. The path changes as BGP withdraws the prefix hop by hop, while "this entry is cut off" stays.
The from-scratch checker gives those findings for one header and one switch's starts, and counts black holes that nothing delivers, which audits leave out.

Young verdicts aren't kept: they are in the ledger, and a list of times says which are old enough. Most are of changes that have been undone since, and end after one look.

A finding is judged as it is when it is looked at, not as it was when it came of age. The other way would page for a fault that is already mended
whenever `--after` is shortened. The price is that in a wave, a fault must outlast `--after` by a second or so. With `--after` at 0.2 s, 17 of 468 faults that lasted
0.2 to 1.2 s paged. With 10 s, none of 499 did, as none lasted that long.

## What it costs

[`pages.py`](../experiments/fault-histories/pages.py) on `larkspur` at scale 0.1 (5.4 million rules, seed 14400), with `--after` at 2 s. These are single runs of 27 s, on a
machine with a load average of 40 to 60, which also moves processor times: compare the leader with its followers.

| trace | the survey: leader, follower | now: leader, follower |
|---|---|---|
| 4,000 bad routes a second, then rolled back | 114 s, 4.1 s; 958 MiB | 32 s, 6.0 s; 631 MiB |
| A rack dies and returns | 40 s, 5.8 s; 765 MiB | 20 s, 4.6 s and, in another run, 27 s, 8.6 s; 586 MiB |

In 25 s of the plain wave the tracker's threads took 5.8 s, and the alarms' 3.5 s. In the bad deploy the survey fired 630 alerts. Two runs now fired 94 and about 210, and were
still working through the backlog at their end.

## Histories without the survey

Small tables are still audited after every step. Large ones have only probes. [`score.py`](../experiments/fault-histories/score.py) on 20 s of the same wave:

| the tracker | right, of 193 | listed after (median, longest) |
|---|---|---|
| The survey | 193 | 1.0 s, 2.1 s |
| Probes as they were | Not scored: one round took 11 to 14 s of processor time, and was followed by four times that of rest | |
| A busy round looks only at faults younger than 500,000 steps | 123, 119 | 8 s, 15 s |
| Younger than 50,000, and a cheaper charge for passing over the others | 193 | 9.8 s, 16.5 s |

The third ran out of its budget half-way through a round. The wave's faults last about a second, so they suit the last rule: an older one's clearing is
"at or before" the end of a busy round. All these moments are marked `unsure`, where the survey's were sure.

## Faults that outlast a waiver

A waiver is written into each step as an `expect`, so that verdicts follow from the log. Alerts took that for the change's own word, and a rack that never came back from maintenance never paged.
The step's own entries and the waivers' can be told apart without a new stored form: a change keeps its own, and the step has the rest. An edit has both in one list, so there they are matched against the waivers of that time.

| option | why not |
|---|---|
| Page for any root cause that is open when its waiver ends | It has the silences of paging by root cause, above. It stays as the fallback |
| Read the window's verdicts again when a waiver ends | Costs nothing meanwhile, but a waiver may last a year, and the history is gone by then |
| Treat a waived verdict like an unexpected one | A drain's thousands of waived verdicts would queue ahead of real ones, and fill the 10,000 places |
| **Follow them with a cursor and a quota of their own** | Chosen. One that is followed keeps its findings, and so needs no history at the end |

None of the others was built, and the quotas weren't tuned.

A prefix that is lost everywhere may be an outage or a retirement, and the tables can't say which. Any waiver used to retire it. Now only one that comes after its page does, so a window that is made longer
doesn't hide the rack for good. The price is one page for a retirement that was planned with a waiver instead of an `expect`.
