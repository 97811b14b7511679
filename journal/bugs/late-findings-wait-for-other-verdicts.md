# Late findings missed their second on busy cores, with no outage

**Found by** `bench --timed`, which had 4 of 44 overdue in one run.

**How it showed.** With `--scale 0.1 --rate 6000 --seconds 30 --faults 0.02 --seed 7916` at a load of 115, two findings took 1,169 ms. The three rewinds before them had
replied in 37, 160 and 190 ms. Each was then held for 125 to 465 ms.

**Cause.** A reply was held until every step before its rewind had a stored verdict, and its lane started nothing meanwhile. So a finding paid for slow verdicts once for each rewind ahead of it.
The wait also counted as the rewind's work, and earned a rest three times as long.

**Fix.** A reply waits only for the verdicts of the steps that it speaks of. Rests go by the time until the reply.

**Test.** `a_look_does_not_wait_for_the_verdicts_of_steps_that_it_says_nothing_of` in `crates/truth/tests/time/hidden.rs`. Every random trace of changes holds each late finding to its second again, on the
simulated clock. `bench --timed` excuses only those that fall due once an outage has begun, and no longer a whole run.

**Cost.** Rewinds can start sooner while verdicts are behind. The machine's load varied too much to measure the gain.

**Left.** `watch` is in position order, so a finding still waits once for the verdicts before it, and starved cores delay it. In a wave, another witness of a change as wide as a /8 is
sought only after 6 s, since each search takes whole shards back. That test in `hidden.rs` is expected to fail.
