# A serial for each alert, and a listing after each post

## The problem

An alert was known by its root cause, so two outages could have the same labels. An end that a backup owed then resolved a newer alert, and a backup's alert replaced one. 0.8.0 compared their destinations to tell them apart,
and so took its own ended alert for a lost one if the Alertmanager had missed an update. A post that arrived over 15 minutes late fired for 30 days. And Alertmanager 0.35 with `--alerts.per-alertname-limit` drops new alerts and answers 200.

## Serials

Each alert gets the label `serial`: its log's generation and a count. The outbox keeps the count of each generation, so any listed alert is one of three things. It fires here, or this log has ended it, or it is from a lost log.

An outage that lasts through a restore would then page a second time. So a new alert takes a lost one's labels if lost alerts of its kind and severity name all its destinations.
Alerts that fire across the upgrade keep their labels and fingerprints, and get no serial. In a backup of 0.8.0, an owed end still has labels that a newer alert may have, so it waits until the resyncs are over.

| option | why not |
|---|---|
| The generation alone | A backup and the part that it loses have the same one |
| A random label | It can't say whether this log has ended an alert, without a list of all that ever ended |
| A serial only for faults | Two paths for everything. The price of one path is that a blind spot which flaps is a new alert each time |

## Listing

An Alertmanager is listed after each post and each repeat, beside the posts, so that a slow listing delays no page. The pause between two is a second and four times what the last took.

From its source at 0.35.0 (`limit/bucket.go`, `store/store.go`): each name has a bucket, a new alert gets in only if there is room or the one that ends first has ended, and a refusal shows only in its own log and metrics.

| option for the limit | why not |
|---|---|
| Another name for warnings | It breaks every route and silence that matches `HopcheckFault`, and a drop would still go unnoticed |
| A rule on `alertmanager_alerts_limited_total` | It needs the operator to scrape that, and makes no room |
| **Notice a drop by listing, and end a warning to make room** | Built. An alert counts as dropped when it is missing after two posts, since one miss may be a restart. Ends come first in a post, and then critical alerts |

The limit was tested only against a model of that source. Debian's 0.25.0 lacks it, conda-forge has no Alertmanager, and the machine had no Go modules to build one from. Serials, listings and late posts were tested against 0.25.0.
