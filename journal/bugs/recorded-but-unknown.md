# The gate recorded a change and answered `unknown`

- **Found by** model testers (`gate`: `recorded-but-unknown`; `record`: `gated-unknown-recorded`).
- **It showed** as `"recorded": true` with exit status 3, for an expected change whose witness crossed a stale switch.
- **Cause.** The gate's judgement was dropped for a stamped step, which was then weighed like a report.
- **Fix.** The judgement is kept, and the stamp says `Timing::Gated`, so that no leader weighs it.
- **Tests.** `gate_changes::a_change_that_is_recorded_as_expected_keeps_that_verdict_when_a_switch_goes_stale`, in `cluster`, with and without a failover.
- **Cost.** A new stored variant, which 09f60b3 can't read.
