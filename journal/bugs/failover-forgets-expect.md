# A new leader paged for an expected loss

- **Found by** the model tester `pages` (`failover-forgets-expect`).
- **How it showed.** A second expected loss with an open root cause paged once its change had aged out and the leader had changed.
- **Cause.** A cause's `expect` entries didn't count as news, so the register wasn't stored.
- **Fix.** They count.
- **Test.** `paging::excuses::an_expect_that_adds…`.
- **Cost.** The register is stored in each round that adds an entry.
