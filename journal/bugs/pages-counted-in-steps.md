# Pages were counted in steps, whatever their size

**Found by** the model testers `clients`, `record` and `disks`.

**How it showed.** Messages of a watch passed the 4 MiB of a stock gRPC client, or the 80 MiB of `hopcheck watch`, at every try. Past 1 GiB a watch or
a lagging replica asked again for ever, and took gigabytes on the log nodes. A large inverse passed 4 MiB too.

**Cause.** A page had 4,096 steps, and each line of an atomic step a copy of its witnesses. `Inverse` had one message.

**Fix.** The leader's pages and a replica's feeds end after a few megabytes, and a step's lines share its judgement. A gateway cuts them into small
messages, each with its own `resume`, and bounds holds and acknowledgements likewise. `InverseInPieces` streams an inverse.
The leader stops gathering for `Changes` once a gateway would drop them.

**Test.** `crates/hopcheck/tests/cli/overload/sizes.rs`, `a_replica_that_is_behind_gets_large_steps_a_few_at_a_time` in
`crates/cluster/tests/fleet/steps.rs`, and `crates/gateway/src/core/tests/sizes.rs`.

**Cost.** More messages. `Inverse` fails past 4 MiB. One verdict whose own witnesses pass 4 MiB still comes in one message.
