# `after` wasn't followed through another change

**Found by** the model tester `record1`.

**How it showed.** A harmless change got a late finding on a cut that `after` and `seq` together forbid.

**Cause.** A shard read only a change's own `after`, and never sees the steps on other addresses that carry the chain.

**Fix.** The leader works out what each change inherits from close ones, and sends that with a rewind. Windows also compare the clocks' own times where `after` has lifted a stamp.

**Tried or weighed.** Adding the inherited ones to the logged change would need no format, but the history would no longer show what was sent.

**Tests.** `after_counts_through_a_change_to_other_packets`, in `crates/truth/tests/time/proofs.rs`.

**Cost.** `Task::Given`, which needs format 2. A verdict can still be a needless `clock`, which the rewind then settles.
