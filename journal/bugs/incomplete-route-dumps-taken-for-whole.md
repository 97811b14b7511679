# Two incomplete dumps of routes were taken for whole

**Found by** the model tester `connect9` ([find 12](../finds/connect9/FINDS.md)).

**How it showed.** `trace` was sure of `no_route` where pings worked.

**Cause.** Any `routes.txt` counted as a dump of IPv6. And only `import frr` doubted a table that a rule names and the dump lacks.

**Fix.** A `routes.txt` with no IPv6 route is no such dump if the switch has an IPv6 address. A dump with only `main` gets FRR's doubt, by the same code.

**Test.** The last two of feeds' `missing.rs`, which failed first. The fixture `with_routes` stood for a whole dump with an empty table, so it gained the `local` line that a real one has.

**Cost.** Dumps that were shortened by hand can be unmodelled.

**Our first fix** doubted a family in which the router has no address, and so no `local` table. That gave a false page, as the model tester `fixes11` found (`but_not_in_a_family…`).
