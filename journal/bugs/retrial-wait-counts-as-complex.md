# A loss never paged while long dry runs filled the shards

- **Found by** the model testers `klaxon` and `registrar`. A change lost two protocols, and the one that its verdict showed was mended before it paged. The other never paged.
- **Cause.** The ten seconds after which a retrial counts as too complex included its wait for a turn. The alarm was then left to audits, which don't list a prefix that is lost everywhere.
- **Fix.** Only the time that the shards have it counts. It keeps its place in the lane while the alarms' rounds go on (`log_node/retrials.rs`).
- **Test.** `paging::a_loss_pages_although_its_dry_run_waits_long_for_a_turn`, in `cli`.
- **Cost.** That page, and the end of an alert that needs a retrial, wait for the turn. A root cause may page first, after ten seconds.
- **Behind other work on its replica,** such as a dry run whose client has gone, its time still counted. A model developer read that in the code. Now it counts only while a replica has it as the next thing to answer.
  The test is `strain::a_dry_run_is_not_being_answered_behind_…` in `cluster`'s fleet tests. It wasn't shown on real processes. After one retrial that really is slow, the next wait for the replica to finish it.
