# An unannounced change that comes and goes between two polls is missed

**Open. Found by** a model that read the code.

**How it shows.** A rule of `iptables-legacy` is added and flushed within 200 ms, or while the agent is paused. Nothing is reported.

**Cause.** The kernel announces nothing, and keeps no count of such changes.

**Fix.** None is possible by polling, since the state is the same at both polls. Two other traces don't serve:

- The commands open `/run/xtables.lock`, which inotify could tell. But so do `-L` and `-C`, in any network namespace, and a program that calls `setsockopt` itself doesn't. Each listing would be an `unknown`.
- The audit log has a record of each replaced table. It is off unless an audit daemon runs, can be read only from the first network namespace, and names neither the namespace nor the rules.

**Cost.** A fault that such a rule makes for less than the time between two polls gets no verdict. It has ended by the next poll, so no later verdict is wrong, and it is far too short to page. `iptables-nft` announces every change.

**Test.** `agent::unseen::known_issue_a_legacy_rule_that_comes_and_goes_between_two_polls_is_noticed`, which is expected to fail.
