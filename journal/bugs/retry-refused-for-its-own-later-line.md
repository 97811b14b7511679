# A retry was refused because of a later line of its own submission

- **Found by** the random test of `gated-changes-out-of-order`, on its second seed.
- **It showed** as `refused` ("has since undone or replaced") for a copy that came while the rest of its file was still being recorded.
- **Cause.** The lines of the key were listed when the look-up was asked for, and the ledger was read later, to its end. Lines recorded in between seemed foreign.
- **Fix.** The look-up reads only as far as the list goes (`Retried::through`).
- **Tests.** `gate_turns::a_random_file_fares_as_if_each_line_waited_for_the_answer_before`, in `cluster`.
- **Cost.** None.
