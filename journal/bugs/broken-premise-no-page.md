# A broken premise didn't page beside another unmodelled rule

**Found by** the tester `premise`, a model.

**How it showed.** A switch had an MPLS route. A report then routed a prefix out of its management port. That was `unknown`, and nothing paged.

**Cause.** The alerts read the routes only if the shards counted more switches with unmodelled rules than declare some.

**Fix.** They read them whenever the shards count any, and the log has moved since the last reading.

**Test.** `a_broken_premise_pages_beside_another_unmodelled_rule`, in the command's `by_hand.rs`.

**Cost.** With alerts on, an unmodelled rule and a premise about routes, the leader spends up to a tenth of a core on that.
