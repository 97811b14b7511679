# Stock rules of ufw and Kubernetes, and harmless input chains, cast doubt

- **Found by** model testers, and listed as open.
- **It showed** as `unknown` for all forwarded IPv6 under ufw's `-m rt --rt-type 0 -j DROP` or an input chain's `fib daddr type anycast drop`, and for a Kubernetes service with `-p udp -m udp`.
- **Cause.** Each was a match that wasn't known. And `fib daddr type multicast drop` was taken to pass neighbour solicitations, which it drops.
- **Fix.** A packet has no routing header, `-m tcp` and `-m udp` without options hold, and discovery's messages have their types of address.
- **Tests.** `firewall::stock_rules_of_ufw_and_kubernetes_cast_no_needless_doubt`, and `discovery::only_a_chain_that_may_drop_them_casts_doubt`.
- **Left.** With a `DROP` policy for forwarding, ufw admits some types of ICMP, which no header of the model tells apart. A set that packets fill, or a MAC address, may well be a neighbour's. Those stay `unknown`, and have expected failures in `open_bugs.rs` and `discovery.rs`.
  Rules written after Docker's cast no doubt, given `iptables.txt`.
- **Cost.** None in speed or formats. A packet that does have a routing header is judged as if it had none, so one that ufw drops for that is `delivered`.
