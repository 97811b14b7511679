# A change ran out while its sender was still waiting for it

**Found by** the model tester `gate`.

**How it showed.** One `POST /v1/wait` named two changes, one of them behind a slow install. The other counted as installed before the call answered, and a third was cleared on top of it.

**Cause.** The 30 s ran from the leader's answer, which the gateway kept until every line had one.

**Fix.** The gateway waits again for the clear lines every 5 s, and once more before it answers. The latest state counts.

**Tests.** The test in `crates/gateway/src/http/installs.rs`.

**Cost.** One more round trip for a call whose lines are answered over 100 ms apart.
