# A restore ended the alerts of prefixes that were still lost

- **Found by** the model testers `bells` and `keeper`, and by model developers. Each prefix was newer than the backup, so no verdict or audit of the restored log shows its loss.

| how it showed | cause | test in `tests/tracking/paging/restores.rs` |
|---|---|---|
| The witness was mended or waived, and the rest was forgotten | An alert carried only single headers | `every_prefix_of_a_lost_alert_…`, `a_waiver_for_a_part_…` |
| A loop lasted through the restore, and a null route stopped it | A loop's alert carried none | `a_null_route_does_not_end_…` |
| The backup's alert, or that of an inner prefix, had the same labels | Witnesses were kept only under their alert's labels | `an_alert_of_the_backup_hides_…` |
| The webhook was newer than the backup, or the loss was waived | They were kept only for alerts that went on firing | `a_lost_alert_comes_back_…`, `a_loss_pages_again_…` |
| A log node handed over its copy after the resyncs | They were looked at once | `a_copy_of_the_lost_alerts_…` |
| A prefix was past the 64th operation of its change | The annotation's limit held for the outbox too | `a_prefix_past_the_64th_…` |
| The loss was waived before it ever paged | It had no alert to carry it | `a_loss_that_was_waived_before_…`, `each_prefix_of_it_…` |

- **Fix.** An alert carries the operations that take its change back, by name. The outbox keeps every lost alert's witnesses apart from what fires, until the alarms have had them.
  Each becomes an alarm like one whose change has passed out of retention.
- **Cost.** Alarms and the outbox have all the operations that alarms keep, by name. The annotation `witnesses` grows by up to 16 KiB for each witness, and loops have that annotation too. The alert from a late copy is resolved, and pages again after `--after`.
- **Left.** If no log node has the lost outbox, only what an Alertmanager holds is carried over: the first 16 KiB, and nothing that was waived. Each has a `known_issue_…` there. [More was wrong under waivers](waived-loss-after-restore.md).
