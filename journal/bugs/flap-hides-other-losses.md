# A flap hid a deleted filter and a transit switch's withdrawal, and a resync's `expect` was ignored

- **Found by** the model tester `sirens` (`flap-deleted-filter`, `flap-before-transit`, `resync-expect`).
- **How it showed.** In the first two an alert was resolved with a prefix lost. In the third it went on for a prefix that was retired on purpose, which was new with the fix of [flaps](flap-leaves-prefix-lost.md).
- **Cause.** A sequel took in no `delete_filter`, and only the step's own switches. It took in all of a `clear`, unless that expected everything.
- **Fix.** It takes in deleted filters, and the transit switch behind a link that the step shut. It leaves out the routes whose loss a resync, or a change before it, expected.
- **Tests.** `paging::outages`: `so_does_a_filter_...`, `so_does_a_route_...` and `a_prefix_that_is_retired_...`.
- **Cost.** An uplink's alarm follows its spine's changes too, so more of them take a dry run.
- **Left.** A transit switch that is two links away isn't followed. If the prefix that is retired in a flap is the alarm's witness, its `expect` doesn't end the alert, and it must be waived. `the_prefix_that_an_alert_shows_...` is expected to fail. No fix was tried.
