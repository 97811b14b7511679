# A suspicion was withdrawn while a stale switch upstream could revive it

**Found by** reading, and shown by the model tester `time`.

**How it showed.** `withdrawn`, and then a late finding for the same change, kind and packet.

**Cause.** Only stale switches on the witness's path, or downstream of the change, held a withdrawal up.

**Fix.** The shard also judges the step as if the stale switches sent the packet out of all their ports. If that gives another finding, it waits for them. For a rewritten packet it waits for all.

**Tried or weighed.** Waiting for every stale switch would let one dead agent turn all withdrawals into `expired`.

**Tests.** `nothing_is_withdrawn_while_a_stale_switch_may_have_led_into_the_fault`, in `crates/truth/tests/time/proofs.rs`.

**Cost.** Two judgings of one address for each such look. Beside a dead switch, those withdrawals come a window later, as `expired`. Another packet of the same change can still get a late finding after a withdrawal.
