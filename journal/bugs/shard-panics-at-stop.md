# A shard's thread panicked as its verifier was stopped

- **Found by** a model developer, in the log of a test's cluster.
- **It showed** as "A Tokio 1.x context was found, but it is being shutdown". A release build aborts on a panic, so a clean stop could end as a crash.
- **Cause.** Shards run on threads of their own with the node's timers. The node shut its runtime down just before it exited, and a timer that is polled after that panics. A log node's threads had the same race.
- **Fix.** A node's runtimes are never shut down. The process ends them.
- **Test.** `a_thread_that_outlives_its_node_still_has_timers`, in `crates/hopcheck/src/commands/mod.rs`.
- **Cost.** None.
