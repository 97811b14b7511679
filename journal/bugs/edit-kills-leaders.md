# An edit file killed one leader after another

- **Found by** a model tester (`gate`: `edit-new-switch-panic`).
- **It showed** as a panic, for a change with a wrong `seq` or `after` on the switch that the file adds.
- **Cause.** The refusal looked the name up in the network from before the edit.
- **Fix.** A candidate has one network, the one after its step (`Candidate::network`), for names, witnesses and blind spots.
- **Tests.** `gate_edits::an_edit_whose_change_for_a_new_switch_cannot_be_placed_is_refused`, in `cluster`.
- **Cost.** None.
