# An alert went on for a loss that was expected when its loop was stopped

- **Found by** the model tester `klaxon`. One change loses two prefixes. One of them then loops, and a change that expects its loss stops that. The other is put back, and the alert stayed.
- **Cause.** `note_retirements` kept an `expect` for another prefix than the witness's only through `lost_anew`, which needs an unsafe verdict, and stopping a loop is safe.
- **Fix.** `alarms/stops.rs` reads the tables around a change that writes one of an alarm's routes and expects its loss. If the route looped until then, it is retired.
- **Tests.** `loops::an_alert_of_two_prefixes_does_not_go_on_…` and the one after it, in `tests/tracking/paging`. The tester's scripts weren't at hand, and its variant under a waiver has no test.
- **Cost.** Up to 16 reads of the tables a round, for 128 routes in all. Past those the alert goes on as before.
