# One flipped bit revoked another credential everywhere

**Found by** the model tester `operator`.

**How it showed.** `pod7` became `pod6` in one follower's `revoked.json`, and the links and the log spread that.

**Cause.** That file had no checksum. Nor had the copies of the alerts beside the log.

**Fix.** Both end with one now. Files without it are still read.

**Tests.** The tests in `net/src/revocations.rs` and `log_node/alerts/lost.rs`.

**Cost.** Release 0.7.0 reads both. It takes the key `#checksum` for a revoked name, which no credential can have.
