# A million routes were never reported

- **Found by** a model tester (`feeds`: `full-table-never-reported`).
- **It showed** as a resync that was refused for its size, and sent again for ever.
- **Cause.** No change was ever split.
- **Fix.** A change that is too large for a line goes in pieces, under an unmodelled rule that the last one deletes.
- **Tests.** `a_resync_that_is_too_large_for_a_line_goes_in_pieces_under_a_rule`, in `agent/src/reporter/tests.rs`.
- **Cost.** The pieces' verdicts are `unknown`. Large changes are weighed, which writes their JSON once more.
