# An unnumbered neighbour that asks from an anycast loopback was taken to be answered

- **Found by** the model tester `joiner` (`unnumbered-anycast-loopback`).
- **It showed** as `delivered` for a lost packet, where both loopbacks had the same first address.
- **Cause.** An asking address that the router has itself was looked for only in the port's subnets.
- **Fix.** One outside them counts too.
- **Test.** `an_unnumbered_neighbour_gets_no_answer_if_it_asks_from_an_anycast_loopback` in `crates/feeds/tests/feeds/gateways.rs`.
- **Cost.** IPv4 over such a link is `unknown`.
