# A route whose lifetime was shortened expired unseen

**Found by** the model tester `agent`.

**How it showed.** `trace` said `delivered` for lost packets.

**Cause.** A router advertisement alters a lifetime with no message.

**Fix.** The agent polls the kernel's count of advertisements. When that rises, a router that has an advertised route, or one with a lifetime, is read again.

**Test.** `a_route_expires_when_an_advertisement_has_shortened_its_life` in `crates/hopcheck/tests/cli`.

**Cost.** On such a router, a reading for each advertisement, within a tenth of a core.
