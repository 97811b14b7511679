# A restore resolved alerts that stood, and a drill resolved the real cluster's

- **Found by** a model's reading of the code (rows 2.29 and 2.30).
- **How it showed.** After a restore, the alerts that had fired since the backup were resolved at once. A backup that was restored for a drill did that to the real cluster's alerts, and paged for its own blind spots.
- **Cause.** The restored tables were taken for the network's, and the outbox didn't know where it belonged.
- **Fix.** `alerts/restore.rs` keeps lost alerts firing until no switch is blind from the restore, and `--after` has passed since an audit. The outbox stores the cluster's name and addresses.
  Under another name it posts nothing until the webhooks are set again. At other addresses it waits for the first resync, since a real move must not stay silent.
  While most of the original's log nodes take a TCP connection, it waits for every switch (`under_the_real_name_it_posts_nothing_…`). It sends them nothing, since a greeting would pass on its revocations.
- **Tests.** `webhooks::after_a_restore_what_fired…`, `webhooks::a_backup_that_is_restored_elsewhere…` and `webhooks::every_alertmanager…`.
- **Cost.** One dead switch keeps mended alerts firing until it is retired or vouched for. Whoever restores under a new name must set the webhooks again. So must whoever moves a cluster, leaves the old log nodes running, and has a switch that never resyncs.
- **Left.** A drill under the real name posts if every switch resyncs to it, or if one does and it can't reach the original. Nothing tells that from a real move.
  A wrong path to a plain receiver shows only at its first post: healthy ones answer a `HEAD` with 404 too, and some page for any post.
  With every disk lost, the labels of later alerts are stored nowhere, so a plain receiver gets only whole groups.
