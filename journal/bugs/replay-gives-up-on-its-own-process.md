# One process of a replay gave up lines that another was about to release

**Found by** a model developer, from the known issue about paused senders (K89).

**How it showed.** With one of a replay's processes paused for some seconds, the others answered `held` for lines that waited for its lines. They were never recorded.

**Cause.** Each process began its two seconds of patience when the trace was due to end, however far the others had got.

**Fix.** The two seconds begin once every process has only held lines left, as in a replay with one process.

**What stays.** A sender outside the replay, such as another machine's `--share`. One that has paused and one that will never send look the same for any length of time, and a trace with a gap must end.
The line's answer is `unknown` (`held`), which claims nothing, and it can be sent again.

**Test.** `a_process_keeps_its_held_lines_while_another_of_the_replay_is_paused` in `tests/cli/replay/outages.rs`.

**Cost.** None.
