# The gate passes a shut under a static multipath route (open)

- **Found by** the model tester `steward` (`gate-passes-shut-under-static-ecmp`).
- **It shows** as `safe` for shutting the far end of one next hop. Half the flows are then lost, and the router's agent reports that as `unsafe`.
- **Cause.** The model leaves a link that is down out of a choice. Unless `ignore_routes_with_linkdown` is set, the kernel goes on using it.
- **No fix was tried.** It needs a premise for each such port, like those of OpenFlow's groups. Under agents the far end's report would break it before this end's came, and so make the verdict of a real failure `unknown`.
- **The way round it** is to set `ignore_routes_with_linkdown`.
- **Test.** `known_issue_a_shut_by_hand_under_a_static_multipath_route_is_in_doubt` in `crates/feeds/tests/feeds/gateways.rs`.
