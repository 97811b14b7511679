# `HopcheckCannotJudge` was silent with two of three disks full

**Found by** the model tester `operator6`, as a lead that it saw once.

**How it showed.** Nothing was acknowledged, but only `HopcheckDiskTrouble` fired, as it does for one disk.

**Cause.** The rule asked only for a leader whose shards have replicas.

**Fix.** It also fires if some disk is in trouble, and at most half of the log's nodes can write.

**Test.** The second case in `deploy/prometheus/alerts.test.yml`. It wasn't run on full disks.

**Cost.** Beside a full disk, a node that Prometheus can't scrape counts as unable to write.
