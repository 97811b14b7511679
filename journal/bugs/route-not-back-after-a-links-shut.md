# A route that wasn't back after a link's expected shut was silent

**Found by** a model developer of the second session.

**How it showed.** A link was shut with an `expect`, its route was withdrawn, and the link came back without it. Other paths delivered throughout, and nothing paged.

**Cause.** The missing route inherited the acceptance of the dead port, and only the return of a lost delivery ended such an heir.

**Fix.** An acceptance that a link's shut began remembers the links, and hands them on. It ends when a sweep finds both ends of all of them up. `Accepted` and `Suspended` have a new JSON field `shut`, which 0.7.0 passes over.

**Test.** `so_does_one_that_is_not_back_after_an_expected_shut_of_its_link`, until now an expected failure, and the test after it, in `crates/faults/tests/tracking/paging/expects.rs`. The model of `paging/model.rs` has the rule too.

**Cost.** A route has `--after` to come back. Shuts from before the upgrade keep their old acceptance.
