# The late first block of an abandoned load emptied a confirmed base

**Found by** the model tester `power`.

**How it showed.** A load hung on a stalled link, and was run again elsewhere. When the link recovered, the cluster had no base.

**Cause.** A load began when its first block reached the leader, however old that was.

**Fix.** The leader notes the base when a load's link opens, and lets the load replace only that. The client names its load in a header, and sends no block until the response's headers have come, which the gateway holds back until that note is made. So a request that is itself late brings no block.

**Tests.** `a_first_block_that_comes_late_leaves_a_base_that_was_loaded_meanwhile` in `tests/cli/loads.rs`.

**Cost.** One round trip for each load. Of two loads at once, the first to send a block wins. A gRPC client of your own is safe from a paused gateway only if it sends the header too.
