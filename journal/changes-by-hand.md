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

## Reopenings

Linux drops a shut port's IPv6 addresses, and the next-hop objects at both ends of its link. After the opening the tables were as dumped, so traces said `delivered` while real pings failed. No rule that reads only those tables can tell.

| option | why not |
|---|---|
| Have the opening set each address's route, as for static routes | An opening that isn't gated leaves no mark, and neither does the far end's |
| Have the leader add an operation to the shut | A retry is compared by its `ops`, and `check` has no leader |
| Refuse an opening that doesn't say | A report states a fact |
| Doubt every dual-stack port that is written | A port that is set up again and again looks like one that was shut |

So an import gives each port an `unshut` premise, and setting the port down deletes it. That deletion depends on no state, so the ledger can still write without reading. The price is one more premise for each imported port, and the only operation but `clear` that writes two keys.
The rewind had two shortcuts that rest on one key for each operation: it dropped a shut that a later opening overwrote, and an undo's premise that no step named. Both now allow for it.
Static routes keep their older rule, since a route that is set again leaves the same tables as one that isn't. So an opening that isn't gated, and doesn't delete them, is still taken at its word.

**Subnets.** We looked for the same rule here, and it doesn't fit. A port's subnets surely come back, so an unmodelled rule would make every opening `unknown`, and each agent's report of one. Routes that the engine derives by itself would be exact, but the rewind and the sweeps reason from a step's operations.
So the second judgement moved from the gate's path into the engine's own, `engine/src/subnets.rs`. It looks only at the missing subnets, unless a rewrite leads into them, and costs nothing while none is missing. It works both ways: an alarm that only the lack of the route raises is `unknown` too.
Links had been left out, and their subnets become wanted with the opening, which is a black hole at every switch with no route to them. The second judgement of an opening expects those.
The from-scratch checker holds the same premises, and by design gives no `unknown`, so it has no second judgement.

A model tester [found](finds/reopenings15/FINDS.md) that audits, pages and rewinds still took those tables at their word. A rewind now has the second judgement too.
Audits and pages use the traces' rules, as for any unmodelled route: an audit says that it is incomplete, and a warning names the route to set.
Auditing with the routes supposed would be exact, but a sweep's debts and a page's replays go by the steps' operations, and would disagree with it.

## Where an agent has yet to speak

An agent lists no daemon's routes, so a multipath route that is only proposed looked like the daemon's. A list in the engine of the routes by hand would be wrong after each take-back, and missing in a rebuilt replica.
Dry runs, plans and `check` know their own earlier steps, and now pass them in. For a route that is recorded and not yet installed, they wait as the gate does.

A trace now doubts a choice of ports while a link's ends disagree, as a proposal does. A shorter wait in the agent would only have narrowed the gap.

## The test

`feeds/tests/feeds/packets/sequences.rs` installs random routes, shuts, openings and undos on two real kernels, plays their daemon, and holds real packets against each firm trace.
Seed 156 found a case that we had missed: a port with no carrier still draws its share of a static multipath route, and stops once it is shut. That shut must now rewrite the route.
The expected failure for the loop in `side_effects.rs` had no loop: with no next hop on it, its second link was taken for a LAN. Its scene is mended.

## No fix

- **A deletion brings in a route that no dump shows.** A daemon may hold a second-best route in its RIB, or learn one a moment later. Two routers with the same kernel tables, one with such a route and one without, give the same dumps and the same reports.
  Any answer but `unknown` is wrong for one of them, and that holds for every deletion, shut and opening on every router with a daemon. Where a dump does show the route, as FRR's RIB does, it has a premise.
- **A route by hand with just the prefix and ports of the daemon's dumped one** leaves the tables as they were dumped. Whether it was installed by deleting a static route or by adding one is in no operation.
- **A removed link's subnet on switches that declare no interfaces** is void once no link joins its declarers. If two links joined them, or only one end declared it, nothing says which port had the subnet, and the same edit fits a link that didn't.
