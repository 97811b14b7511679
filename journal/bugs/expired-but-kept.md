# What had expired stayed in the model

- **Found by** a model tester (`feeds`: `ipv6-route-expires`, `set-element-times-out`).
- **It showed** as `delivered` while pings failed, after an IPv6 route or a member of an nftables set had expired.
- **Cause.** The kernel announces neither, and goes on listing such a route.
- **Fix.** The agent reads again at the first expiry, and leaves out routes that have expired.
- **Tests.** `agent::messages::what_expires_leaves_the_model`.
- **Cost.** Up to a tenth of a core where something expires all the time. An expiry is seen up to ten readings' time late.
