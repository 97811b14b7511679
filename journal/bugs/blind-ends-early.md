# A blind spot ended without its cure

- **Found by** model testers (`gate`: `empty-gated-ends-blind`, `held-not-blind`, `stale-and-refused`, `retired-for-ever`; `ledger`: `failover-lets-old-resync-end-blind`).
- **It showed** as loops that the gate recorded.
- **Cause.** A switch had one gap, for held and refused reports alike. Which resyncs were too old was in memory only. A change with the missing `seq` hid staleness and the lack of an agent. A step with no operations reached no shard, where its own switch was checked. Only timed reports ended `retire`.
- **Fix.** Each cause is stored apart, with the `seq` that a resync must pass. The gate itself checks the switch of an empty step that has no `seq`. A change that the gate numbers into a gap demands a resync, which is logged ahead of it. Any new report ends `retire`.
- **Tests.** `cli/blind_causes.rs`, and `gate/src/missing.rs` for the old format.
- **Cost.** `gate.lacking` takes over from `gate.missing`, which is still read.
- **What failed.** Doubting every empty step on a blind switch. A controller fills the `seq` of a turned-down change with one, while a later report is held behind it.
