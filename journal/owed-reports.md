# One ordered list of what a switch owes

## The problem

A refused report makes its switch blind until the log has what that report did. Release 0.6.0 kept three structures for this: the highest refused
`seq`, a map of clashes by digest, and a list of reports with no readable `seq`. The order among them was lost, and special cases guessed it back.
Four known issues came from that (R45, R46, R47 and R73, which is L89), and so did the early trusts that a tester's random resends flagged and
nobody reduced ([last round](last-round.md)).

## The design

`gate/src/owed.rs` has one list for each switch, in order of arrival. An entry has what could be read of the line: its `seq`, the digest of its
operations, its time, and whether it may be a resync. A change pays for an entry only if it is known to be that report or a later one.

The test, `gate/tests/owed.rs`, plays a sender against the real `BlindSpots` and `Sequencer`, with failovers and slow look-ups. Its judge has only the
sender's history: a trusted switch's record must equal the sender's tables. The last run had 1,000,000 histories and no early trust. The share that
resending alone mended, with 40% of lines damaged:

| trouble | untimed | timed |
|---|---|---|
| Malformed lines | 100% | 100% |
| The same, out of order | 93% | 94% |
| Some with no `seq` | 55% | 82% |
| The sender has begun again at 1 | 94% | 95% |
| All at once | 31% | 54% |

The rest needed a resync. One with a later time mended every history. The old code wasn't run through this test, since its interface differs.

## What the design on paper lacked

Each of these was found by reading or by the test, and none is in the page that the work began from.

- **Reports that overtake.** A sender that begins again at 1 has its first reports refused, and its later ones recorded. Resending the first then undoes
  the later. So an entry has the digests of up to eight keys, and a recorded report that overlaps an earlier debt is owed again. This is the likeliest cause of
  the early trusts that weren't reduced. Owing *every* later report is simpler, but a switch that keeps reporting could then never catch up without a resync.
- **Numbers that shift.** A report that is resent under a new `seq` takes the free `seq` of another refused one. All gaps then count as used. The test found
  two more ways to this: an earlier report whose operations are unknown, and a resync with no `seq`.
- **A report that is early pays for nothing.** At first it paid for its twin and was owed again in the same place. Seed 323 showed that it may be a new report, which
  then went unpaid.
- **A clash is found late,** by a look-up in the ledger, while later reports are placed. The entry keeps its place of arrival, and those reports are replayed against it.
  A barrier now waits for such look-ups too, or an agent's burst would overtake its refused report.

## Lines with no `seq` and no time

A correct resend of such a line and an earlier report with the same operations are the very same bytes. 0.6.0 trusted both. Now neither pays, and it takes a resync
with a later time, a vouch or a retirement. To keep that narrow, the gateway reads `"7"` and `7.0` as 7 for this purpose, which covers the mistakes that the old tests had thought of.
The rule that a `seq` over a billion ahead is garbled went too: a resync's later time pays for any gap.

## What is assumed

Three failures of the test were the model sender's fault, and each is now excluded there with its reason. They come to one assumption: **a report under a new `seq` says
that the switch installed it at that point.** A sender that sends an old report again, after a later one for the same rule has made up for it, is believed. So is one that repeats recorded
reports under new numbers, while the rest are still on their way. And two refused lines with the same `seq`, operations and time are one report.

## Senders that followed 0.6.0's manual

The test's sender mends each line at its first try, and so its floors said nothing of one that needs several. A second model played 37 short histories by hand against both releases. None left a switch blind on 0.6.0, and 16 did here. Nine of those were needless:

- **Two different mistakes under one free `seq`** were two debts, and the right report paid only one. The switch stayed blind until its next report or a failover. Now a report pays for every try under its `seq`.
- **A report that was tried under one used `seq` after another,** or dated anew each time, was owed for each try. Now one copy pays if nothing else is owed and no `seq` lies between the tries. That isn't the merging of equal neighbours that
  the design forbids: with nothing else owed, the tables are the same however many reports they were. The random test passed 400,000 histories with it.

The other seven are the stated price of R46 and R47: lines with no `seq` and no time, and malformed ones whose `seq` is used up. A resync with the present time mends each.

## Past the retention (L87, R72)

A report whose `seq` is older than the history is compared with the tables. If a later change has altered its rules, it can't be told from the report of a renumbered switch, so it is
refused and owed. Keeping a digest for every `seq` would settle it, at 8 bytes a change without bound. Its expected failure is now a plain test of this.

## Reference

The details that the manual leaves out, as of 413c3f24.

### What makes up for a refused report

A switch owes each of its refused reports, in the order that they came. `status` says what it needs next.
One cure always works: a resync (a full table download) with a new `seq` and the present time as its `time_us`. An agent sends that by itself.

| the refused report's `seq` | it is also made up for by |
|---|---|
| Is still free. One in quotes, such as `"7"`, counts | A report with that `seq`, or a resync with at least that `seq` |
| Is used up, or too old to compare while the tables differ from the report | The same `ops` under a new `seq`, or a resync |
| Is missing or unreadable | The same `ops` and `time_us` under a `seq`. With no `time_us`, nothing shows that a report isn't an earlier one |

- A resync that was refused and is sent again makes up only for the reports before it. If its `ops` were unreadable, the next resync is taken for it.
- If a later report for the same rule is recorded first, the resent one would undo it. So the switch then owes the later one again too.
- Once a report is sent again under another `seq`, or the gate numbers a change under a vouch, the `seq`s of the other refused reports count as used up.
- A report that is tried again and again is owed once. If it has no readable `seq`, or takes the next one each time, that holds only while nothing else is owed.
- Past 96 reports whose `seq`s aren't free, it takes a resync.

A refusal outlasts a failover, and a late copy of the report doesn't make the switch blind again. Of switches that the network lacks, the last 1,024 names are kept.
These leave a switch known: a refused dry run or gated change, a report that a resync skipped, a credential that may not change the switch, and a line that names none.
A line that isn't one change, such as one with a `NaN`, a piece of a report or several joined, makes blind every switch that it has a `switch` field for, unless braces close round that with no `ops`.
Of a line that is too long, the first 64 MiB and the last 128 KiB are read.
