# `import` took any dump of `tc` filters to cover every hook

**Found by** the model tester `connect9` ([find 3](../finds/connect9/FINDS.md)).

**How it showed.** With only the ingress listed, as the manual asked, an egress filter took a rack's packets, and `trace` was sure.

**Cause.** Only the file's presence was looked at.

**Fix.** Each hook of `ingress`, `clsact`, `prio`, `ets` and `htb` needs its own listing. The agent writes the headings even if there are no filters. `parent ffff:` now counts as the ingress.

**Test.** `a_hook_whose_filters_are_not_listed_may_have_any`. Two cases of the test before it now list both hooks.

**Cost.** Dumps by the earlier recipe leave such ports unmodelled.

**Left.** Unlisted filters of a class, or of a queue such as `fq_codel`, are taken to be absent. Doubting those would doubt nearly every port.
