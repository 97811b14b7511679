# A far NAT rule for half of a subnet hid a new black hole of the other half

**Found by** the model tester `engine`, by reading.

**How it showed.** A subnet was sent to a second null route. A far filter translated its lower half to an address that was already lost there, and the change was `safe`.

**Cause.** Once a cube's packet had a finding, one header outside the exceptions stood for all the rest. A rule for a part of the cube, away from the paths that were walked, was no exception.

**Fix.** If that header has no finding, the part that a rule rewrites is searched by itself, and another header is tried. If no rule explains it, the search gives up, and the walk decides.

**Not taken.** Making every rewrite inside the cube an exception at once. An overlay has a million.

**Tests.** In `crates/compare/tests/cases`: `far-nat-makes-half-a-loss-old`.

**Cost.** None unless that header has no finding.
