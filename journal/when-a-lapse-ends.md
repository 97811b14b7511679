# When a lapse ends, and excuses of any size

A model developer wrote this. It follows [what an `expect` excuses](what-an-expect-excuses.md).

## A finding that came back was silent

A lapse keeps excuses as they were before a mistake, and a review carries them across all changes since as one step. That can't tell a finding that lasted from one that ended and came back.
Only a sweep's end or an `expect` brought a review, so a page depended on when sweeps ran. The judge showed that in 6 of about 8,000 histories.

| option | outcome |
|---|---|
| Review at every step that touches a lapse | Exact. On paper, three readings of the tables for each of 10,000 withdrawals behind a shut port |
| Review before each step whose verdict is an alarm | On paper it misses a finding that returns while nothing delivers its packets, since that step is `safe`. `paging/expects.rs` has that scene |
| End a lapse at any new finding | Mending a mistake that hid an expected fault brings new findings too, and would page |
| Queue the positions to review at, so that a budget can put them off | Not built. The budgets were to go |
| Walk each step for the lapses that are due, and review first where it begins a finding | Chosen. A step that begins none costs a walk of its own classes |

The issue's wording hid a second cause, found by reading. A lapse lasted for a whole class and all kinds. So a mistake for port 80 kept port 443's excuse too, and that finding could end and come back in silence, even with a sweep after each step.
A review now keeps only the headers that a mistake of the excuse's own kind overlaps. The judge had allowed silence during a mistake of any kind, and now asks for one of the same kind.

Fresh seeds with the stricter judge then showed two more causes, in 5 of 1,800 histories:

- I had trimmed a lapse only at its first review. The mistake's own step can end a finding of another kind, and the next can bring it back. So a lapse now begins trimmed.
- A review knew only its own lapse's excuses, and took a newer expected fault for the mistake. That lapse never ended (900404). A review now counts no cause that is excused otherwise.
  My first try ended lapses in each step's own walk. It failed, since it took an excuse that had once hidden a mistake for a mistake, and walks that start only upstream couldn't have done it.

One case stays silent by design: a finding ends and returns while a mistake of its kind stands for its header throughout. That header pages until the mistake is mended, and what is left then is as it was expected.

## Headers that take over 4,096 matches

Such a class was too complex to carry, so its expected fault paged. Two scenes in `paging/many.rs` made it happen, each with 5,000 filters by source: an older mistake beside the `expect`, and an ACL in front of a loop that shrinks.

| option | outcome |
|---|---|
| Raise the limit | Moves it. Fields multiply, so matches can grow as a power of the filters |
| Let an heir take in the headers that never come to its site, as a new excuse does | Taken. An ACL then costs nothing. It can't help where the unexpected headers themselves are many |
| Store the decision diagram | Taken, for what is left. It is no larger than what the walk has just built |

The audit's search reads only matches. It skips all of a diagram's destinations for that cause, and the walk by sets audits those classes.

## The needless warning was right

Seed 16023 was listed as an expected inconsistency that warned. A change with no `expect` had made all 200 denied sources inconsistent, and a later filter ended that for one of them.
The judge followed only that one, so it saw no finding, while 199 stood. It now follows a second source, and the same history passes with the product unchanged.

## Results

With all of that, `paging/judge.rs` ran 4,840 fresh seeds in six mixes. No finding that came back was silent. Four histories failed in other ways, as they do without these changes:

| seed and mix | what happened |
|---|---|
| 921535 and 921628, firewalled with shuts | A port of a translated address that never worked was critical, as in 14563 |
| 922664, with a leak | No `expect` has a part. An alert named `0.0.0.0/0`, and none the rack |
| 920841, firewalled | An address and its server's rack were withdrawn everywhere, as expected. A later change with no `expect` set the translation again, and it warned that the server has no route. That is true, and any new translation would, so the manual now says so. The judge [now allows it](finds/pages15/FINDS.md#the-judge) |
