# Judging safe steps a second time, and late findings that were called wrong

## The "wrong answers" of overloaded timed benches

Four runs of six at 120,000 changes a second had counted one wrong answer, and nobody kept its text. On four cores, `bench larkspur --timed --seed 7 --seconds 5`:

| scale, rate | counted as wrong | missed, phantoms | unchecked changes | reviews ended after |
|---|---|---|---|---|
| 0.03, 15,000 | 0 | 0, 0 | 0 | 2.5 s |
| 0.05, 30,000 | 3, each "its late finding was overdue" | 0, 0 | 143,579 | 106 s |
| 0.1, 60,000 | 0 | 0, 0 | 204,292 | Over 120 s |

So the findings were right, and came 100 s late, because rewinds had fallen behind. That breaks the promise of a second, so it still fails the run. But `bench` now counts and prints it apart.
A finding that hasn't come when `bench` stops waiting for the reviews is no longer called missed.

## The second judging

A bug in the proof or the sweep shows as a wrong `safe`, which nothing notices. So each replica that is less than half busy samples a step, twice a second at most.
It keeps a snapshot from before the step. If the answer is safe, its own or its partner's, the pool searches every header of the step's prefixes, with no suspects and no sweep.

| choice | why |
|---|---|
| The search stops after about 30 ms, and the replica rests 500 times as long as it took | 30 replicas then cost 0.06 cores at most. Broad steps, and most filters and groups, may be given up |
| A timed step gets `unchecked`, and no late finding | Its cut by position may never have existed |
| The leader holds the finding until the verdict is stored | Pages read the stored verdict. The replica held it at first, but an idle replica isn't told what is stored, and the test waited for ever |
| It keeps the fence | The tables shelve denies by it. So a bug in the fence's upkeep isn't caught, nor is one in the search itself |

`compare` holds the second judging against the first on every step of its sharded set-ups.
