# `undo` made a blind spot, or erased one

- **Found by** model testers (`gate`: `undo-race`, `undo-ends-blind`, `undo-removed-vrf`; `record`: `undo-race`).
- **It showed** as a refused undo and a blind switch in the middle of a deploy, or after a VRF was removed. And an undo took the `seq` of a refused report, after which the gate passed a loop.
- **Cause.** The command read the inverse with a `seq`, and sent it later as a report.
- **Fix.** The leader records it (`gate/src/undo.rs`), under an attempt, and numbers it as it is placed. It leaves out removed VRFs, and the keys that were written while the ledger was read. It is refused while the next `seq` belongs to a missing report.
- **Tests.** `undo`, both of the command and in `cluster`.
- **Cost.** A new call, `Undo`. No undo for a switch with a refused or held report until that is mended.
