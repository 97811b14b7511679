# A resync after a restore lacked a loopback's local prefix

- **Found by** a model tester (`operator2`: `restore-loses-local`).
- **It showed** as a lasting false page, if the agent had been restarted since the loopback was added.
- **Cause.** An agent leaves alone the addresses that the cluster knew when it began, and went by the lost log for those.
- **Fix.** It takes them from the restored log.
- **Test.** `the_resync_skips_the_lost_changes_and_has_their_local_prefixes`.
- **Cost.** None is known. Nothing was measured.
