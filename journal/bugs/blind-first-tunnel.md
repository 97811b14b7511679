# The gate didn't allow for a blind switch's making the network's first tunnel

- **Found by** the model that mended [blind-sender-by-tunnel](blind-sender-by-tunnel.md), by reading.
- **It showed** as `safe` for a null route at a switch that only a tunnel could lead to, in a network with a `decap` route and no other rewrite.
- **Cause.** Tunnels counted only once a rewrite had a target, and a plain `decap` has none.
- **Fix.** The set of targets also says whether any rule has decapsulated. The ledger keeps that in its manifest, and reads the tables for it if an earlier release wrote the snapshot.
  The step that first brings one is judged on a settled cut, and has those in the line judged afresh. A dry run counts its own lines.
- **Tests.** `a_blind_switch_could_make_the_networks_first_tunnel`, and `a_tunnel_end_is_known_from_a_snapshot_whether_or_not_that_says_so` in `ledger`.
- **Cost.** One `decap` makes a blind switch as costly as any tunnel does. After the upgrade, a log node of a network with no rewrites reads all tables once at each start, until its next snapshot. That wasn't timed.
