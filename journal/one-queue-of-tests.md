# One queue of tests

**The problem.** CI took 2,196 s, did one thing at a time, and stopped at the first failure. `cargo test` ran about 90 programs in turn, each for as long as its slowest test.

**What we measured first.** Each of 0.8.0's 2,499 Rust tests by itself, twelve at a time on busy cores: 10,200 s of CPU in all, which is 5.3 minutes on 32 cores. The longest took 280 s. Building all targets takes 84 minutes of CPU.
So the floor is about eight minutes, and the rest was idle cores.

**What we chose.** One `cargo nextest` queue with the longest tests first, and beside it pytest on six workers, the upgrade, and the linters. Clippy has a target folder of its own, so it waits for no lock. Nothing is retried.

- Tests that only compute run at a lower priority than those of real processes, whose nodes keep time. Reserving cores for the latter would have left them idle, since most of those tests wait.
- The stand-in for the next release names one test as it is built. That gives its dependencies the features that they already have, and only the crates above `net` are built again.
- Python's workers draw their ports from different blocks.

**What failed.** Beside eight developers' builds, at a load of 300, the queue passed 67 tests in five minutes: the tests that give way held its places, and got no core. It needs the machine to itself.
We didn't split the long loops over seeds, so the queue can't end sooner than its longest test. The run on e6797dc4, with other work beside it for most of the time, took about 17 minutes.
