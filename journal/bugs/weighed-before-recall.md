# A new leader raised a phantom before it had recalled a resync's gap

- **Found by** a model's reading of `Reviewer::poll`. The simulated service then showed it. It wasn't shown on real processes.
- **How it showed.** A change had no verdict yet when the leader changed, and rested on a switch whose resync had skipped reports. It was `unsafe`, and not `stale`.
- **Cause.** The gaps of earlier leaders' resyncs come with the recall, and weighing didn't wait for that.
- **Fix.** A step that is older than the last leader's last stamp is weighed only once the recall is in.
- **Test.** `nor_does_a_new_leader_that_is_slow_to_recall_it_raise_an_alarm`, in `crates/truth`.
- **Cost.** After a failover, such unsafe verdicts wait for the rewind window to be read back. Safe ones and later ones don't.
