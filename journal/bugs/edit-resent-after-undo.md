# A gated edit passed when it was sent again, although it had been undone

- **Found by** a model tester (`copies`: `edit-resent-after-undo`).
- **It showed** as `safe` and `recorded` for a link that had been taken out again, and would now make a loop.
- **Cause.** Only gated changes were held against later steps. A copy of an edit went straight to its first verdict.
- **Fix.** The switches, ports and VRFs that the edit set are compared between its position and the present, and its changes are checked like any others
  (`cluster/src/undone_edits.rs`). If one differs, the verdict has `"undone": true`.
- **Test.** `a_gated_edit_that_is_sent_again_says_if_it_has_been_undone`, of the command.
- **Cost.** A copy reads two networks from the ledger. There is one more kind of reply between nodes.
