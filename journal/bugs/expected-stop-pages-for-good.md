# An alert goes on for a loss that was expected when its loop was stopped

- **Found by** the model tester `klaxon`. One change loses two prefixes. One of them then loops, and a change that expects its loss stops that. The other is put back, and the alert stays.
- **Likely cause,** by reading. `note_retirements` keeps an `expect` for another prefix than the witness's only through `lost_anew`, which needs an unsafe verdict, and stopping a loop is safe.
- **Open.** No fix was tried, for lack of time. The tester saw the same under a waiver (`expected-stop-under-waiver-pages`), which has no test.
- **Test.** `loops::known_issue_an_alert_of_two_prefixes_goes_on_for_one_whose_loop_an_expected_change_stopped` in `tests/tracking/paging`.
