# The gate recorded a loop as safe

- **Found by** a model tester (`gate`: `unsafe-recorded`, `unsafe-recorded-no-faults`).
- **It showed** when a report took the `seq` of a gated change, and the switch's next gated change needed the first.
- **Cause.** Whether a change was judged again after another dropped out went by what the shards said that it reaches. That was worked out with the dropped change applied: a group with no users reaches nothing.
- **Fix.** It goes by footprints, which hold whatever the tables are, and the change is judged afresh in full (`gate/src/line.rs`). The patching for dropped steps is deleted.
- **Tests.** `gate_changes::a_change_is_judged_again_when_a_report_takes_the_seq_of_the_one_before_it`, in `cluster`.
- **Cost.** More judging behind an unsafe change, above all a filter, group or port. Trials have one role fewer.
