# A link that was removed paged for its own subnet

**Found by** the model testers `wires` (`retired-link-pages`) and `operator2` (`link-removed-while-agent-stopped-pages`, `restore-pages-for-removed-link`).

**How it showed.** A critical page that never ended, if the link's addresses went within `--after` of its shutting, or while no agent ran, or before a restore.

**Cause.** Since [agents end a link's declaration](local-prefix-outlives-its-address.md), it could be gone when the alarm fell due, and only the declarations of that moment were asked.

**Fix.** A declaration that stood just before the step, or at any time since, excuses it too. It is kept with the step's own `expect`.

**Test.** `paging::links` in `crates/faults/tests/tracking`.

**Cost.** None. The verdict of such a resync is still `unsafe`, and not `expected`.
