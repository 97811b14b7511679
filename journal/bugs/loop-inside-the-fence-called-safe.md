# A new loop of packets that every edge port denies was `safe`

**Found by** the model tester `engine`, by reading.

**How it showed.** The switches of a standing cycle denied SSH, but permitted it on their links. A transit switch got a route into the cycle, which made a new `on`.

**Cause.** The search argued that a cycle's own switch already starts packets on it. It didn't see the denies inside the fence, and didn't note that more denies could break that argument.

**Fix.** That argument now has the fence searched too.

**Tests.** In `crates/compare/tests/cases`: `cycle-reached-inside-the-fence`.

**Cost.** A change that leads into a standing loop is searched twice.
