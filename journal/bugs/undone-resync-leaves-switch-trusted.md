# An undone resync, or one from before a restore, left its switch trusted

**Found by** the model tester `record1`.

**How it showed.** A gated resync ended a blind spot, failed to install, and was undone. Or a hung `submit` delivered an old resync after a restore. The gate then passed a loop.

**Cause.** Any resync that was placed ended the blind spot for good.

**Fix.** The log keeps each switch's latest 96 cures, and the inverse of one makes it blind until the next resync. A resync that is dated over a second before the restore was noted cures nothing. An untimed one can't be told from a new one, and is still believed. That takes two senders of one switch, since a sender resends all that follows an unanswered line.

**Tests.** `crates/cluster/tests/fleet/gate_blind.rs`.

**Cost.** One small value in the ledger for each switch that has had a cure, which 0.7.0 passes over.
