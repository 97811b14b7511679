# An alert goes on for a loss that was expected when its loop was stopped

- **Found by** the model tester `klaxon`. One change loses two prefixes. One of them then loops, and a change that expects its loss stops that. The other is put back, and the alert stays.
- **Likely cause,** by reading. `note_retirements` keeps an `expect` for another prefix than the witness's only through `lost_anew`, which needs an unsafe verdict, and stopping a loop is safe.
- **Open.** No fix was tried, for lack of time. The tester saw the same under a waiver (`expected-stop-under-waiver-pages`). Neither has a test yet.
