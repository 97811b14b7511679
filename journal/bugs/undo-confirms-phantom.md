# An undo for a silent switch confirmed a phantom

**Found by** the model tester `time`.

**How it showed.** A switch fell silent, and its controller undid a gated change. When the source was back, a loop that never existed got a late finding.

**Cause.** Three things took the undo for the source's own word: a resync's gap began at the switch's last stamp, late reports were lifted to the undo's stamp, and progress was believed once its `seq` was taken, though the source's own report had been refused.

**Fix.** `Coverage` keeps, for each switch, what its own source has covered. A gap begins at the last timed report or progress. A lifted report leaves a gap as long as the lift, and gets an `unchecked` line if a fault could hide in it. A refused timed report, or one that is still being compared with the ledger, makes its switch unknown from its time until it is made up for.

**Tried or weighed.** A gap for every untimed change of a stale source would be simpler. It would lose real loops beside a controller that sends untimed changes and progress, and miss reports that are dated after the undo.

**Tests.** `an_undo_does_not_shorten_the_gap_before_a_resync`, in `crates/truth/tests/time/gaps.rs`. The two after it, and `progress_that_counts_a_refused_report_confirms_no_suspicion` in `crates/cluster/tests/fleet/refusals.rs`.

**Cost.** New values in the log, `time.gaps.N`, which 0.7.0 ignores. Alarms that rest on a source with a refused report are only suspected. Progress that comes well before the report that will be refused is still believed until then, unless it is an agent's.
