# A report that was repeated past the retention was refused (partly open)

- **Found by** a model tester (`known`: `old-repeat-refused`).
- **It showed** as `refused` for a change that was recorded, and its switch was then blind.
- **Cause.** Its digest is gone, so it can't be told from the report of a switch that has started its numbers afresh, and to trust that would pass loops.
- **Fix.** If the tables already are as the report leaves them, and nothing else of the switch is missing, the log lacks nothing either way. It gets `unknown` with the reason `not_retained`, and
  the switch stays known (`cluster/src/old_repeats.rs`).
- **Still open.** A repeat whose rules a later change has altered is refused, and makes its switch blind. The switch has the repeat's rules if it is new, and the later change's if it is old,
  and only a digest of every change ever made could tell which. No bounded store holds those. The refusal makes an agent resync, which settles it.
- **Tests.** `fleet/past_retention.rs` in `cluster`. The open part is expected to fail. It errs on the safe side, and a second reading found no way round the argument.
- **Cost.** A new reason. Such reports read the tables for their rules, and a resync reads all.
