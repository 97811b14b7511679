# Checking the program from outside

The engine and the from-scratch checker could share a misreading of the rules, and the simulation doesn't run `up` or
`replay`. So a third checker was written in Python from the definitions alone, before reading any source, and was run against the
release program. It is 150 lines that walk one header of every class, and it was not kept. Its networks have one to five
switches, with self-links, masks, both families, VRFs, all six sorts of intent and `expect`.

| through | amount | compared | differences |
|---|---|---|---|
| `check` and `audit` | 105,000 changes | Result, kinds, `expected`, exit status, and each witness walked and shown to be new | None |
| `submit`, its gate and dry runs, `replay`, `cut`, `watch` and `intents` | 188 clusters, 99 of them with nodes killed, paused, or restarted on an empty or older disk | The same, and repeats | None |
| Timed `replay` with stalls, close changes and skewed clocks | 465 traces of 30 changes | Phantoms and misses against the true order | None |
| The same, with nodes killed or paused | About 800 traces | The same | Four traces with a miss, and one with a phantom |

## Both faults of time came from a sign-off

These traces last half a second, so an outage often covers their end, when the switches sign off. In a long wave it rarely does.

**Misses.** A gateway that woke from a pause delivered progress reports from before the sign-off. The switch became a source
again, silent and so stale for the rewind window, and the late findings that rested on it didn't come. `status` showed such a
source after 18 of 91 replays with a fault, and after none of 131 once the leader kept each switch's last sign-off and dropped
earlier reports. Dropping only those within a rewind window of it was considered, but a longer pause would bring the
fault back. The price is that a switch which returns with its clock set back isn't a source until its next change, or until the
clock passes its sign-off. The sign-offs are logged just ahead of the set of sources, since a new leader that lacked them would
bring the fault back too.

**The phantom.** A sign-off takes effect when the switch's changes have arrived, which can be before they are placed. After
every node was killed, a rewind that was overdue took such a switch as known. It showed once in 281 traces, and not in 16 more runs of
that trace, so the cause was found by reading and confirmed on the sequencer alone. The switch is now doubted until its
changes are placed, and 320 further traces were clean. Keeping it a source until then was not tried: it would hold the watermark
just short of its own last change, so every timed `submit` would wait for `--max-wait-ms`.

## Cycles of `after`

The search for a cycle went through everything that the new change waits for. Behind a gap, 100,000 lines in which each
came just before the one that it waits for took over 30 s. The search now reads what waits for the change at the same pace, and
twice as many lines take under a second. That left it quadratic if both directions are long, as when one switch's lines all come
first and another's follow. So the search ahead now goes a switch at a time, by the most that each one's changes wait for, and
the exact search runs only if neither rough one rules a cycle out. A topological order kept up to date was the other option, but
mending it after an arrival can move every held change too.

Gated changes were not searched at all, and a cycle of them waited for ever. They are parked anew after each round, so a search at each
parking would be repeated many times. Instead the leader runs the same search over all of them every 50 ms, plus 0.1 ms for each that is held.
Atomic steps are left out, so two of them that wait for each other are still held.
