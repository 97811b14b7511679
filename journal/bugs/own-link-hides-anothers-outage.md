# A switch could call another's subnet its link, and null-route it unseen

- **Found by** the model tester `warden`.
- **It showed** as `unsafe` verdicts with a clean `audit` and no page.
- **Cause.** A declaration excused its own switch's losses whoever delivered the address, so that a border's summary wouldn't make a dead link page.
- **Fix.** [A summary claims nothing now](link-null-route-pages-after-upgrade.md), so that exception is deleted.
- **Tests.** The `spine1` case of `an_outage_pages_although_another_switch_calls_its_prefix_a_link`, and `a_local_prefix_needs_no_route_but_can_still_loop_or_end_dead`.
- **Cost.** A link that both ends deliver and only one declares isn't excused at that one either.
