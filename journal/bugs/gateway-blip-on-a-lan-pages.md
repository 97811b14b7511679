# A short outage of a gateway on a shared LAN paged after it was over

- **Found by** the model tester `joiner` (`lan-gateway-blip-pages`). 96ce2a80 made it.
- **It showed** as a lasting `black_hole` alert for the unused part of an aggregate, once a failed gateway answered again.
- **Cause.** Under its rule, an unmodelled route over a shared segment was [`deliver`](placeholder-pages-for-ever.md), so the rule's end lost addresses.
- **Fix.** It goes over the port that stands for that neighbour, as it does over a plain link.
- **Test.** `a_gateway_that_fails_on_a_shared_segment_leaves_its_routes_as_they_were` in `crates/feeds/tests/feeds/cabling.rs`.
- **Cost.** None.
