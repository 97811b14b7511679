# A gated replay gave up lines whose predecessor was being judged

- **Found by** the model tester `assayer` (`replay-gives-up-released-lines`).
- **It showed** as `unknown` (`held`) for harmless lines behind an `after`, if a verdict takes over 2 s after the trace's end. They aren't recorded. This probably explains the `held` of `bench --if-safe` on busy cores.
- **Cause.** `replay` counts a line as held until its acknowledgement, and a gated one gets none before its verdict. Each switch has a call of its own, so no gateway sees the whole chain.
- **Fix.** The leader puts off its answer to `WhichAreHeld` while the lines' switches wait, however indirectly, for one with a gated change under way (`gate/src/releases.rs`). Only changes that came before the question count,
  so a busy switch can't hold it up for ever. The client couldn't tell, since the awaited line may be another process's.
- **Cost.** While the gate is busy, a `held` comes up to 120 ms later, and the leader goes through all held lines ten times a second for as long as one is put off. A `held` also waits for the verdicts of the switches that it waits for.
- **Tests.** `a_gated_replay_waits_for_a_chain_while_the_verifiers_stall` and `but_it_gives_up_what_no_verdict_releases`. As an expected failure the first was wrong: its lines had no operations, so they passed with no verifier, and it took that for giving up.
