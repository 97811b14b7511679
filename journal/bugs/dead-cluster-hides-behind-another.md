# A live cluster hid a dead one from Prometheus

**Found by** the model tester `connect1`.

**How it showed.** With a job for each of two clusters, one lost its log, and `HopcheckCannotJudge` stayed silent.

**Cause.** `absent` looks at all jobs together.

**Fix.** The rule fires for each scraped job without the metric, if its name begins with `hopcheck` or it has had a node within a day.

**Test.** `the_shipped_rules_page_for_a_dead_cluster_beside_a_live_one` in `tests/cli/webhooks.rs`.

**Cost.** CI installs `promtool`.
