# Gated changes were decided out of order

- **Found by** a model tester (`gate`: `numbered-out-of-order`, `unnumbered-out-of-order`).
- **It showed** as a safe line turned down for good, because it was judged ahead of an earlier line that it needed.
- **Cause.** A line that seemed unsafe only on top of an unsafe one left the line, and came back later. And a switch's unnumbered lines were let in one at a time, while other switches' went ahead.
- **Fix.** The line pauses for a suspect that may be cleared, and it stays first (`gate/src/explain.rs`). Unnumbered lines join the line like any others, and are renumbered in place.
- **Tests.** `gate_changes::lines_behind_an_unsafe_one_are_decided_in_order`, `gate_turns::a_file_is_decided_in_its_order_across_switches`, and `a_random_file_fares_as_if_each_line_waited_for_the_answer_before`, in `cluster`.
- **Tried and dropped.** Pausing only for narrow suspects. The random file showed lines overtaking behind an unsafe `set_port`.
- **Cost.** The gate decides nothing else while it works out the verdict of such a suspect, or of any unnumbered one. That is a round trip for a route, and can be seconds for a broad change.
