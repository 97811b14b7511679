# Routes that Linux holds in reserve looped after a change that was `safe`

**Found by** the model tester `agent`.

**How it showed.** In three ways. Opening a link revived `dead` next hops. Deleting a route uncovered one with a higher metric. Shutting a port flushed its routes, whose packets fell to the default route.

**Cause.** The lowering left out what the kernel would bring into use by itself, with no premise.

**Fix.** The port of a static route's dead next hop is claimed to be down. A route that hides a different one is claimed as it is.

[The third](shut-port-flushes-routes.md) was mended later, and so were [other hidden routes](hidden-route-still-loops.md).

**Tests.** `crates/feeds/tests/feeds/reserves.rs`.

**Cost.** Any change by hand of such a route, and a new route inside it, is `unknown`, where only the deletion needs to be: a narrower claim would be a new stored format. The agent of a router with such a route lowers all its routes at each event.
