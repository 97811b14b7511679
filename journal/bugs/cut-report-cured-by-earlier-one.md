# Earlier reports ended the blind spot of a cut one

- **Found by** a model tester (`audit2`).
- **It showed** with report 2 held for 1, and report 3 cut before its `seq`. Reports 1 and 2 made the switch trusted, and the gate recorded a loop.
- **Cause.** A refusal with no usable `seq` was taken to follow the last report that had come in turn, without regard to held ones.
- **Fix.** It follows the held ones too.
- **Tests.** `a_report_that_was_held_does_not_mend_a_later_one_with_no_seq`, in `crates/gate/src/missing.rs`.
- **Cost.** If the cut report was the one that the held ones wait for, the switch stays blind until one more report.
- **The same for a refused one,** found by the model tester `notary`: report 1 was refused, 2 was cut, and the mended 1 ended the blind spot. It now follows those too (`nor_does_one_that_was_refused`).
- **Replaced by** [garbled-reports-counted](garbled-reports-counted.md), for a `seq` that is unreadable.
