# An administrator's call could be answered before it was in the log

- **Found by** a test that failed once on busy cores: `alerts --off` still listed the webhook.
- **It showed** as that stale answer. By the code, a failover just then would have lost acknowledged settings, a waiver or a vouch.
- **Cause.** A call waits for an empty entry that it proposes behind its own. But the leader's thread answers a call before it proposes that round's entries, so the empty one could come first.
- **Fix.** The call first waits for the leader's next round.
- **Test.** `a_webhook_that_is_replaced_or_turned_off…` showed it that once. No test forces the race, which needs the leader's thread to lose its core between two statements.
- **Cost.** One more round for such a call.
