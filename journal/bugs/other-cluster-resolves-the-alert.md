# Two clusters resolved each other's alerts

**Found by** the model tester `pages`.

**How it showed.** Two clusters with an intent of one id shared an Alertmanager. Their outages were one alert, which either repair ended.

**Cause.** No label named the cluster.

**Fix.** New alerts get the label `cluster`. It is stored apart from the others, so fingerprints stay. An alert keeps the labels that it began with, so one from before the upgrade gets its end.

**Test.** `two_clusters_share_no_alert_and_one_from_before_the_upgrade_gets_its_end` in `faults/src/alerts/tests.rs`.

**Cost.** It waits for cluster format 2, since a leader of 0.7.0 would post the ends without it.
