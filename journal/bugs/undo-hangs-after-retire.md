# `undo` hung behind a retired switch's held report, and passed a clash

- **Found by** a model tester (`steps`: `undo-hangs-after-retire`, and a lead). The fix of `undo-sent-as-a-report` made the hang.
- **It showed** as no answer, and an undo that was recorded long after it was killed. And as an undo that was accepted after a report was refused for a used `seq`.
- **Cause.** Only a blind spot's gap refused an undo. Retiring forgets the gap while the report keeps its `seq`, and a clash has no gap.
- **Fix.** The sequencer is asked for held reports too, and a clash counts. An undo waits only for a report that needs no other.
- **Tests.** `undo::an_undo_is_refused_while_a_report_of_a_retired_switch_is_held` and `an_undo_is_refused_after_a_report_has_clashed`, of the command.
- **Cost.** No undo for a switch with a clash until that is mended.
