# A gated replay gives up lines whose predecessor is being judged (open)

- **Found by** the model tester `assayer` (`replay-gives-up-released-lines`).
- **It shows** as `unknown` (`held`) for harmless lines behind an `after`, if a verdict takes over 2 s after the trace's end. They aren't recorded. This probably explains the `held` of `bench --if-safe` on busy cores.
- **Cause.** `replay` counts a line as held until its acknowledgement, and a gated one gets none before its verdict. Each switch has a call of its own, so no gateway sees the whole chain.
- **Weighed, on paper only.** The client can't tell, since the awaited line may be another process's. The leader could put off its answer to `WhichAreHeld` while a chain ends in a line that is being judged, which takes a walk over all held lines.
- **Cost.** None, since no fix was built. The lines can be sent again.
- **Test.** `known_issue_a_gated_replay_waits_for_a_chain_while_the_verifiers_stall`.
