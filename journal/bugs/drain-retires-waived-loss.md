# An expected drain that is put back silences a waived loss inside it (open)

- **Found by** the model tester `sexton`. The last session's fixes made it: 45ad0c0e and 09f60b3 page.
- **It shows** when one change loses two parts of a prefix under a waiver, and the shown one is mended. The prefix is null-routed with an `expect`, and put back. At the waiver's end the other part doesn't page.
- **Likely cause,** by reading. The alarm is examined again during the drain, which excuses all of it.
- **No fix was tried.** It was found too late. So there is no cost.
- **Test.** `known_issue_an_expected_drain_that_is_put_back_retires_no_waived_loss_inside_it`.
