# Connection resets once left clients without answers for 12 s

**Found by** a model, once (K91). Neither its script nor its logs were kept. **It didn't show again, and nothing was changed for it.**

**Tried.** A proxy in front of every node of a release build of fdfba016 reset a tenth, half or all of the connections every 50 ms to 3 s, for 40 s, under a replay of 200 changes a second. That made 950 to 1,700 resets a run.
The machine's load was about 180, and the first run of each sort shared its four cores with the promise check.

| each reset reaches | longest time without an answer, in each run |
|---|---|
| Both ends | 2.6, 0.19 and 0.14 s |
| One end, and the other when it next writes | 3.5, 1.6 and 0.17 s |
| One end only | 2.3 s |

Every change was answered. A link whose other end is silently gone is given up after 2 s, so several of those in a row may add up to what was seen.
So may [leaders that are given up under load](leaders-given-up-under-overload.md). With no case that fails, there is no expected failure.
