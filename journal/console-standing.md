# The console asks the cluster how its rows stand

## The problem

A model tester, in Chromium, found two ways for a change to stay green after the cluster had stopped calling it safe.

- The page was cut off while a late finding was told, and then 205,000 changes came. The feed skips what is over 200,000 positions behind, and
  filled the gap with the changes that were placed in it. The finding was told in the gap, about a change from before it.
- A rewind names 100 unchecked changes, and only counts the rest, in `other_positions`. The page matched notices to rows by switch and `seq`.

Both have one cause: the page worked out which rows a notice was about, so it had to hear every notice, and read it as the ledger does.
Reading the ledger's code showed a third case. A notice counts for every change of its atomic step, and the page marked only the one that it named.

## Options

Only the last was built. The counts are from the page's limits, and aren't measured.

| option | cost | why not |
|---|---|---|
| Read `other_positions`, and watch the whole gap for notices | A watch of a gap of any length | It mends two instances, and keeps a second copy of the ledger's rule |
| Ask about each row by its position | Up to 3,100 searches a notice, for the feed alone | Too many |
| A new call that takes positions and gives standings | One call | A new API, for what a search already answers |
| **Search the rows' span for `unsafe,unknown`** | One search, or one more for each 200 such changes in stretches that have rows | |

Every change with a late finding or an unchecked notice is in that search, with its `standing`. So a row that isn't in it is as it was.

The page keeps one counter. It goes up at any notice, at a gap, when a watch fails, and while the feed is paused. Each row has the counter's value from
before its line was fetched, and is asked about when that is out of date. This also replaced the search form's own record of notices that came during a search.
If the answer fails, takes over a second, or no longer reaches back to the row, a green row becomes "unconfirmed".

The cost: while notices keep coming, each open tab searches about once a second, even if none is about its rows. That hasn't been measured under load.

## Faults

- **"None." beside a red row.** The cluster's list may be 2 s behind its verdicts without saying so. Showing "None." only for a list as new as the latest
  position would never show it on a busy cluster. So the page distrusts only answers that it asked for within 2 s of a finding. That repeats the register's
  `FRESH_MS`. It would be better for a list to say which position it is of.
- **"can't tell" for a cleared fault.** Any gap in the list counted, such as an unmodelled rule for another prefix. Now only a lack of an audit does, and the
  other gaps are mentioned beside "cleared". The same lack makes an open fault "last seen open". The page doesn't hurry the sweep.
- **A cleared fault's witness.** The register keeps the packet but no paths, and a verdict has one witness of a kind. The page traces the fault's packet on the
  cut that opened it, from that witness's entry or the change's switch, and takes a failed path that has the rule which the fault blames. With none, it shows the packet and says so.

## Wrong guesses

- The first test of 120 unchecked changes failed with and without the fix. Its first change altered nothing, so the cluster rightly left that one safe.
- Giving each box its own width wasn't enough for long names. A screenshot showed an arrow passing behind the long box, so arrows now join its nearer end.
