# With slow disks, a dead leader got no successor

**Found by** the model tester `operator`.

**How it showed.** With syncs of 2.5 s, five nodes went through 25 terms in 150 s.

**Cause.** A vote is synced before it is answered, and the asker hung up after 2 s. The back-off ended below the time that an election's syncs take.

**Fix.** A request for a vote waits for two syncs of the slowest disk that isn't stalled. Each node times its own writes and its peers' votes. After a fruitless term it waits five such syncs longer. The worst is left out, so one pause changes nothing. Appends get longer too, once one has run out of time at a peer that answers reports.

**Tests.** The simulation's `slow-disks`.

**Tried.** With the elections alone mended, the shared script passed. But under the simulation's steady load the new leader committed nothing, since each append was given up before its sync.

**Cost.** None on good disks. For a minute after two slow syncs, a second election in a row comes later.
