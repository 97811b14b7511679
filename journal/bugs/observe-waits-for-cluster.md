# A proxy that started in an outage didn't listen

**Found by** the model tester `proxy`.

**How it showed.** In `observe`, no controller reached any switch until the cluster was back.

**Cause.** It fetched the network before it listened. A failed first measuring of the clock also ended it.

**Fix.** It listens first. No switch is read until the network has come, and both questions outlast an outage.

**Tests.** `a_proxy_that_starts_in_an_outage_relays_at_once` in `crates/hopcheck/tests/cli/proxy`.

**Cost.** A switch that the network lacks now ends the proxy just after it says `ready`.
