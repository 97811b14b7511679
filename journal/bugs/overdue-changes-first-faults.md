# Faults of the first version of overdue changes and rollbacks

**Found by** the model tester `gate2`, in the fixes of this round.

**How it showed.** An installed change became overdue behind an earlier slow one of its switch, or if it was installed by a deletion and an addition. Two HTTP waits kept each other's lines pending for ever. A large step or overdue change made each wait log megabytes. A confirmation under a leader of 0.7.0 was forgotten, and one after a failover set others back. A change that was gated again waited behind its own inverse. A rollback that nobody expected counted as installed. Two proposals that altered no filter both passed, with no agent or through an unused set.

**Cause.** Time used to end all of these, and the first version had left each without another end.

**Fix.** The agent confirms a change by itself if it shows ahead of an earlier one. A report that brings a change's values back ends its being overwritten. An HTTP wait answers 45 s after its first state. A step's later changes have their own pages, and a large overdue change is stored as overlapping everything. An overdue change counts only while the pages that 0.7.0 knows have it. A gated change takes over an inverse whose rules it writes. A rollback that finishes another becomes overdue. Any edit that alters no filter gets the placeholder.

**Tests.** `crates/gate/src/installs/tests.rs`, `crates/cluster/tests/fleet/installs/evidence.rs`, `fleet/pending.rs`, and those of the agent's reporter, of proposals and of the HTTP wait.

**Cost.** A proposal that the agent can't see installed, such as one of an unused set, holds up the next until `--install-within-s` is over.
