# `faults` fails, and alerts hang, under a short retention

**Found by** the model tester `scribe`, as a lead. It met it in five random runs with `--retention 2 --flood 300` on a busy machine.

**How it showed.** `faults` failed with "position N is no longer retained". In one run no alert resolved until the load stopped.

**Cause.** A round of the tracker that is behind, or that dates a new fault, reads from the oldest retained position. If retention dropped that meanwhile, the round was thrown away,
and the next began at the new oldest one. The alarms' rounds read there too, and an audit could outlast its own cut.

**Fix.** A round holds the history while it computes. An audit holds it only from the present on, so that audits which overlap can't stop retention.

**Tests.** `cases::a_round_of_the_tracker_ends_although_retention_would_drop_what_it_reads` in `faults/tests/tracking/paging`, and the ledger's `history_that_is_held_is_dropped_only_afterwards`.

**Not shown on running nodes.** The first test fails with that error without the fix. But two runs of the load script on 01cb2caa had no failing `faults`, so that this was what the tester met is inferred.

**Cost.** The leader drops nothing when it writes a segment during a round, so its history can be past `max_mib` until a later segment.
