# What a change by hand does beyond its operations

**The problem.** A router does more than a change says. A shut flushes routes, an opening gives the far end a carrier, and a rule on a LAN's interface meets all its neighbours. Release 0.8.0 judged some of that once, for the proposal itself,
and then forgot it. So the model tester `fixes12` had the gate pass an opening and then a route, and real packets looped. Reports, traces and undos saw none of it either.

**The rule.** Whatever the tables can show is a broken premise, so that every later step, report, plan and trace sees it. Only what they can't show is left to `engine/src/by_hand.rs`, which is asked about proposals alone.

## Openings

Each port's premise now says whether it was dumped as up, shut or with no carrier. Once a port that was dumped as down is set up by hand, the routes by any port that waited for it are unmodelled, at both ends.

| option | why not |
|---|---|
| Judge the opening twice, as 0.8.0 did | The next step sees the link down |
| Let the far end follow in the model | The link would go down again between the two agents' reports, and a far end that is really shut would carry packets |
| Break a premise whenever the two ends disagree | The first report of every link failure would be `unknown`, and wouldn't page. The tables between the two reports of a failure are those between the two of a repair |

So ends that disagree *by their reports* break nothing. A proposal is then judged again for each way that things may be: with those links up, and with the end that has a carrier still taking its share of ECMP.
The second closes the 2 s for which an agent waits before it believes in a far port that is down. Making those links' routes unmodelled for proposals would have been less code, but would turn down the repair of an outage for as long as one end has no agent.
Several such links are supposed up all together, and not in each mix: a link that is up only adds paths.

Opening both ends raised a false loop for the link's own subnet. The end with no carrier routed it to the shut end, which had lost it. That route now has no port, which comes to the same while the link is down. A neighbour's IPv4 address keeps its route, since Linux keeps a shut port's IPv4 addresses.
A doubt about the subnet would have made every opening `unknown`.

## Static routes beside a daemon

A route by hand is static, and a daemon's isn't, but a table doesn't say who wrote a route, and a replica is rebuilt from tables alone.

| option | why not |
|---|---|
| Take all ECMP on Linux for static | Each drain of a link in a BGP fabric would be `unknown` |
| Name the daemon's sets of ports | A route by hand mostly has the same uplinks |
| A premise for each of the daemon's routes | It doubles the base, and every shard holds every premise |
| Have the gate add a premise to the change | A retry is compared by its `ops`, and `check` has no gate |

An import lists the daemon's prefixes for each set of ports, joined as in a prefix list. An agent lists none: it reports a static route once that is installed, and until then the gate holds back a shut of its links.

## Shuts and their inverses

A daemon or a next-hop object withdraws routes when the carrier goes, so at such a far end all but the port's subnets count as flushed. The inverse of a shut sets the port's static routes again, so whoever installs it as written has the tables that are recorded.
A port that was dumped with no carrier looks the same once it is shut, so its shut must delete its static routes.

## The test

`feeds/tests/feeds/packets/sequences.rs` installs random routes, shuts, openings and undos on two real kernels, plays their daemon, and holds real packets against each firm trace.
Seed 156 found a case that we had missed: a port with no carrier still draws its share of a static multipath route, and stops once it is shut. That shut must now rewrite the route.
The expected failure for the loop in `side_effects.rs` had no loop: with no next hop on it, its second link was taken for a LAN. Its scene is mended.

## No fix

- **A deletion brings in a route that no dump shows.** A daemon may hold a second-best route in its RIB, or learn one a moment later. Two routers with the same kernel tables, one with such a route and one without, give the same dumps and the same reports.
  Any answer but `unknown` is wrong for one of them, and that holds for every deletion, shut and opening on every router with a daemon. Where a dump does show the route, as FRR's RIB does, it has a premise.
- **A route by hand with just the prefix and ports of the daemon's dumped one** leaves the tables as they were dumped. Whether it was installed by deleting a static route or by adding one is in no operation.
- **A removed link's subnet on switches that declare no interfaces** is void once no link joins its declarers. If two links joined them, or only one end declared it, nothing says which port had the subnet, and the same edit fits a link that didn't.
