# A new leader doubted a switch that was never a source

**Found by** the promise test, once, on a very busy machine.

**How it showed.** Two untimed changes that made black holes were `unknown` with the reason `stale`, though no switch on their paths had ever sent a time. Their suspicions ended as `expired`, and the audit that followed gave a late finding that the test took for a phantom.

**Cause.** One of those switches sent a resync that skipped numbers, and the leader changed before the two alarms were weighed. A leader notes a gap only for a source's resync, but its successor read one back for every such resync in the rewind window.

**Fix.** The successor keeps a gap only if the roster has the switch as a source, or has a sign-off from the resync on.

**Test.** `a_new_leader_doubts_nothing_for_the_resync_of_a_switch_that_was_no_source` in `crates/hopcheck/tests/cli/time.rs`.

**Cost.** None. The log doesn't say when a switch became a source or was vouched for. So a new leader still doubts one that became a source only after its resync, or was vouched for then.
