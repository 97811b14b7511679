# Following faults from opening to clearing

## The problem

An operator wants each root cause to open once, with the change to blame, and to clear once, with the change that mended
it. The list must equal an audit, survive every failure, and cost the verdicts nothing.

Verdicts don't hold this. One has a single witness of each kind, so a change that opens five causes names one. A change
that mends is plain `safe`. And a safe change can open a cause: a null route that becomes an empty port list loses the
same packets at the same switch, so no finding is new, but the audit words it differently.

## Options

Only the last was built. The others were dropped on paper, so their costs are estimates.

| option | why not |
|---|---|
| Each shard counts, for every cause, the classes that have it | Every shortcut in the engine proves that nothing is *new*. Counting also needs what *ends*, class by class, for each of 20 broad changes a second. It lies on the verdict's path, and the counts must be rebuilt or handed over with every move of a range |
| Each shard keeps one witness for each cause, and looks for another when it dies | The search is an audit of the shard. The wave mends a broad fault every few seconds, on all shards at once |
| Audit the shards over and over, and compare | An audit occupies one replica of every shard, which is the one that dry runs use, and with one replica it stops verdicts. It has no blame, and misses what opens and clears in between |
| **Replay the ledger on the leader, for a few headers, and let audits correct it** | Chosen |

The replay is a function of the log, so there is nothing to hand over: rebuilding a verifier or moving a range doesn't
concern it, and a new leader reads one blob and goes on. `faults` runs a real audit, so "equals an audit" holds by
construction, and the tracker only has to supply history.

## What keeps it cheap

- One header has no symbolic work, and its engine needs only the routes that cover it and the filters that match it.
- A probe is looked at again when a step touches a switch on one of its witnesses' paths. Other steps that touch its
  address are looked at only while a budget lasts, and otherwise once at the end of the round.
- A round is followed by a pause four times as long, up to ten seconds.
- Background audits wait for a quiet minute on large tables. The first idea was to audit right after a load, to find the
  base's faults, but that is exactly when a wave begins.

## Exact history in large tables

At first only tables of up to 20,000 rules got an audit after every step. In larger ones a fault with more than eight
destinations could seem to clear early, and its alert was resolved and fired again.

| option | outcome |
|---|---|
| Let unsafe verdicts name the openings | Not enough: a safe change can open a cause, and so can a header that becomes wanted |
| Confirm each clearing with an audit of one cause, from its switch's own rules | Not built. A deny on a switch with 700 denies has 700 places to look, and the wave clears dozens of faults a second |
| A second full engine on the leader | Not built. It is over a gigabyte and half a minute of a core, just when a wave begins, and a broad step still needs a whole audit |
| Audit only what each step touches, and clear a cause when no probe shows it elsewhere | Built. On 1,500 random networks at least 8 had a wrong history: a cause stood, unprobed, outside what the round touched |
| **The same, with an extent for each fault: the destinations of the steps after which it was seen** | Chosen. On 1,500 random networks every fault of narrow steps has exactly the history of an audit after each step |

A step changes causes only where it touches, so a survey's cost follows the change and not the tables. The extent is loaded
with the step's own destinations, and a cause that stands nowhere in it is gone.

A fault of the base has no extent, since an audit lists only some of its addresses. Nor does one of a broad step, or any after a
burst. Those clear on the evidence at hand, and an alert's resolution waits for the shards' audit. No design was found that is exact at
the wave's pace: each of 20 broad steps a second can end or open a cause anywhere, and an audit takes all shards seconds.

The test of this found a fault in a new shortcut of the intents' audit that 3,000 seeds of the random comparison had not.

## Waivers

A waiver could be looked up by each shard, or applied to a finished verdict. The first makes a verdict depend on a clock
and on when a replica heard of it. The second can't work: `expected` needs a proof that *every* new finding is covered,
and a verdict has one witness. So the leader copies the waivers in force into each step's `expect`. Only those that
overlap the step's routes are copied, since 100 waivers of 60 bytes on 20,000 steps a second would be 120 MB/s.

## `diff`

At full size, the diff of one deny for a /22 on one rack hadn't ended after 40 s, and that of 26 changes to host routes was too complex.
Every class that shifted was compared from all 6,000 switches, through all their lists. It is now compared only from the switches
whose packets can come to a changed one, and the two take 1.1 s and 0.6 s. The diff of one downed uplink reads all tables, and still
hadn't ended after 40 s, with four parts loaded at a time. It wasn't profiled.
