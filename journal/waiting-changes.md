# An untimed change keeps its date, whatever it waits for

**Invariant:** an untimed change is dated by its arrival, or by the last change that it follows. That date counts only on packets that a timed change touches.

## The problem

[Spans](spans.md) kept the date of a change that was held behind a timed one. A model tester [found](finds/time14/FINDS.md) two other waits that lost it: the gate's reservation, and a failover.
The second gave a phantom or a silent miss in 44 of 1,500 random stories. By reading, so would a gateway's failure, and a leader that is paused or doesn't yet read its links.

Keeping more dates had two costs. Held changes counted as timed, so those within 2 ms of each other were a crowd and `unknown`. And the rewind of 6,000 took over a minute.

## The rule

The sequencer had two ways to date a released change, and a flag that said which. Now it has one. A change behind an untimed one still counts from its release, since it follows that one.

| who knows the wait | how it says so |
|---|---|
| A client that sends a change again | `waited_us`, counted back from the start of its call |
| A gateway with a new link | The line's arrival, counted from the start of the link |
| The leader, for a message that lay unread | The gateway's time of sending, against the link's quickest message |

Each is counted from one fixed moment. If each message said "so long ago", two messages with different delays would swap their lines' dates.

| weighed | why not |
|---|---|
| Logging each held change's arrival | A write for each hold, and nothing for a change that never reached the leader |
| The gateway's reading of the cluster's time | It is out of date just when the leader changes, and a step of the clocks would pass for a wait |
| A span from arrival to release | Any timed change inside it would be `unchecked`, though the order is known |
| Allowing for every delay on a link | Gateways' messages always pass each other a little, so most untimed changes would be late, and be decoded and rewound. A delay counts from 50 ms, and then until its backlog is gone |

A change that is dated before the last leader's last step waits for that leader's stamps, as a late report does, since it may have to follow one. The gate waits for it too, since no stale switch stands for it.

## Where the date counts

My first plan had dates count everywhere. But gateways send again in any order, so each failover would then have given late findings and `unknown`s to untimed traffic in a VRF that nothing timed touches.
The contract gives such changes the verdicts of their cuts.

The leader can't decide this when it stamps the change, since the timed report may be on its way. So the shard does, in `rewind/src/held.rs`. For the same reason, an untimed change never questions another's verdict.

My first version decided this for each step, and only in weighings and for late steps. The promise check then broke once: a late timed report put a tunnelled alarm of another VRF in question,
as it does all such, and the second look went by the dates. It withdrew that alarm and gave a late finding. Now the addresses are split, and those that nothing timed touches are judged apart, by positions, whatever the ground.

## The cost

The cluster dates untimed changes itself, so no two of them are close: they go by date and then position. That ended the crowds.

Planning also asked, for each late step, whether it was inert among all the others. Now 256 or more for the same headers are simply all judged, if they are a quarter of their stretch.

| 6,000 held changes, behind a timed report of | the last verdict, after that report | the rewinds are over, after that |
|---|---|---|
| Another prefix, before | Up to 15 s | Not in 56 s |
| Another prefix | 0.7 s | 2 s |
| A prefix that covers their one | 2.1 s | 3 s |
| A prefix that covers their 3,000 | 0.2 s | 3 s |

Each is one run of a development build, on four busy cores. The script takes 2 s to see that rewinds are over. 6,000 timed changes with one date are a true crowd, and still took over 20 s.
