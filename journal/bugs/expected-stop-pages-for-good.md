# An alert goes on for a loss that was expected when its loop was stopped

- **Found by** the model tester `klaxon`. One change loses two prefixes. One of them then loops, and a change that expects its loss stops that. The other is put back, and the alert stays.
- **Cause.** `note_retirements` keeps an `expect` for another prefix than the witness's only through `lost_anew`, which needs an unsafe verdict, and stopping a loop is safe.
- **Open.** 2f760abe read the tables around such a change, and retired each route that had looped until then. That [ended other alerts early](expected-stop-ends-alerts-early.md), and was undone.
- **Test.** `loops::known_issue_an_alert_of_two_prefixes_goes_on_for_one_whose_loop_an_expected_change_stopped` in `tests/tracking/paging`. The tester saw the same under a waiver, which has no test.
