# An outage put off later audits for twenty times as long

**Found by** the model tester `record`.

**How it showed.** After the verifiers were away for 8 s, an old report's standing loop was told 155 s late.

**Cause.** The rest after an audit or a rewind counted the wait for a replica as work.

**Fix.** It counts only the time for which every shard was served, and an audit's rest is 5 s at most.

**Tests.** `an_audit_that_waited_for_the_shards_does_not_put_off_the_next`, in `crates/truth/tests/time/proofs.rs`.

**Cost.** Audits of over a quarter of a second can take more than a twentieth of the time.
