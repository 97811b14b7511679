# Short stalls of the verifiers starve the gate

**Found by** the model tester `scribe` (`stalls-starve-gate`). 09f60b3 has it too.

**How it showed.** Two verifiers stalled in turn, each for 0.15 s in every 0.6 s. A gated change that takes a second to judge was never decided, all others waited behind it,
and the gate stayed shut for over a minute after the stalls.

**Cause.** A question was put again whenever its replica was silent for 40 ms, and the earlier answer was thrown away. Each try left one more copy in a replica's queue.
Audits and long dry runs did the same at silences of a second.

**Fix.** A question sits out a silence as long as it had been out when that began, up to the 4 s after which a verifier is replaced. An urgent one avoids a replica that is
silent already. A closed link still restarts a question at once.

**Tried.** Four times the patience for each try. That ended too, but threw long tries away, and asked the same silent replica again.

**Test.** `strain::a_gated_change_that_outlasts_the_time_between_stalls_is_decided`, in `cluster/tests/fleet`.

**Cost.** If a replica hangs for good during a slow question, the question waits for up to as long again as it had taken, and 4 s at most.
