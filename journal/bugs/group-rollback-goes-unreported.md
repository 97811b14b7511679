# A route that went back to its group's old ports wasn't reported

- **Found by** the model tester `splicer`.
- **It showed** as `delivered` and no verdict while packets were lost, for as long as another route of the group had yet to move.
- **Cause.** While a group's change was awaited, a route with any of its values counted as going by the group.
- **Fix.** The agent notes which value each route has come to. One that goes back is reported with its ports (`agent/src/names/mod.rs`).
- **Test.** `a_route_that_goes_back_to_its_groups_earlier_ports_is_reported_while_another_lags`.
- **Cost.** None. A restart forgets the notes, so such a route is awaited again.
