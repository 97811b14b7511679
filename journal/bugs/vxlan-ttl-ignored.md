# A VXLAN device's `ttl` was ignored

- **Found by** the model tester `splicer`.
- **It showed** as `delivered` under `ttl 1`, with a router between the two ends.
- **Cause.** The model counts no hops, and the setting wasn't read.
- **Fix.** A route into the tunnel is unmodelled if its TTL is below 16, and the network has enough other switches to use it up.
- **Test.** `a_ttl_that_ends_before_the_far_end_is_in_doubt` in `crates/feeds/tests/feeds/tunnels.rs`.
- **Cost.** `unknown` for such a TTL even where the present path is short enough. A router can't tell that from its own routes.
- **Left.** A path of 16 routers or more is taken to be short enough for any TTL from 16 up.
