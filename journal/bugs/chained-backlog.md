# A backlog with an `after` in every change drains slowly

**Found by** an earlier measurement, and shown on the unchanged build by the model tester `known`. **It is open.**

**How it showed.** 600 switches sent 20,000 chained changes a second while the verifiers were frozen for 50 s. A minute after the thaw the backlog had grown.

**Cause.** Each held change is searched for cycles, on the leader's thread, which then has too little left for that rate.

**What was tried.** The sequencer alone was fed such chains, 256 or 4,096 lines of a switch at a time, to see whether a change costs more as the backlog grows.
In a test build on busy cores, one run each, it took 15 µs of processor time a change for a backlog of 10,000, 16 to 19 for 40,000, 24 to 26 for 160,000 and
27 to 28 for 640,000. So the cost is nearly flat, and this is slowness and no hang. The backlog drains once changes come more slowly. Nothing was changed.
