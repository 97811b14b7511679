# Two faults of one class

[Extents of faults](extents-of-faults.md) left two needless pages for an expected fault of more classes than a sweep replays. Both were known by reading.
`paging/lapses.rs` reproduced both at the first try, with 2,600 prefixes on four switches.

## Beside a newer fault

The acceptance came back only where all changes since, judged as one step, had no new finding of its kind. An entry's finding doesn't name a cause, so any newer black hole
held it up, even an expected one at another switch. Nothing unexpected stood then, and yet it paged for good.

| option | outcome |
|---|---|
| Add the later steps' `expect`s to the one step | On paper: they would cover what is left of the mistake too |
| Judge without the other fault's rules | On paper: sound only if those drop, and not if they redirect |
| Accept again where no new finding has a path to the cause | Misses a page. The newer fault may only hide the mistake, and lifting it is `safe`. `a_mistake_that_a_newer_fault_only_hid_...` fails so |
| Excuse just that, for one sweep at a time | Chosen (`engine/src/audit/growth.rs`). Nothing is stored, and each silent entry met the same cause when it was accepted |

The search finds the classes that have both causes. The others are judged in bulk as before, and so no longer wait because the newer fault has over 32 prefixes.
Each class with both is walked on both sides, in every sweep. Pages wait for sweeps, so a shard gets 400,000 visits: 4,000 classes on 100 switches, and 40 on 10,000. No cost was measured at size.

The random histories have too few classes for an acceptance to lapse. So the walk has its own random test, against the oracle. Seeds 0 to 2,999 pass. It covers losses, not denies.

Loops were added later, with a scene that failed first and a random test of their own. A loop's findings are its steps, and the entries that lead to its knot.

## What is left

Each errs towards a page.

- Classes past that bound, and a newer breach of the same intent, which has the same root cause. Doing it in bulk needs the core to compare the paths to one cause.
  Adding just the expected steps' rules to the old tables would do both in bulk. On paper it misses a page, if the newer fault drops one ECMP path of an entry and the mistake another.
- The history no longer reaches back: the disk's limit was hit while the mistake stood, or a restore came between. The first has a `#[should_panic]` test.
  The present tables can't say which entries were meant to be lost, so accepting again would silence a half-mended mistake.

| option for the last | why not, all on paper |
|---|---|
| Store the rules that take the tables back | They grow with every change, and the history runs out just where changes are many |
| Store a digest of each class's rules | Any harmless change spoils it |
| Store each class's findings while the history lasts | Exact, but a walk of each of a million classes, during an outage, ahead of other pages |
| Let the replayed headers speak for the rest | Misses the page if only their prefixes are mended |
