# An unannounced change that comes and goes between two polls is missed

**Open. Found by** a model that read the code.

**How it shows.** A rule of `iptables-legacy` is added and flushed within 200 ms, or while the agent is paused. Nothing is reported.

**Cause.** The kernel announces nothing, and keeps no count of such changes.

**Fix.** None is possible by polling, since the state is the same at both polls.

**Test.** `agent::unseen::known_issue_a_legacy_rule_that_comes_and_goes_between_two_polls_is_noticed`, which is expected to fail.
