# A submission's second line was decided before its first

**Found by** the model tester `gate`.

**How it showed.** A file that was safe in its order had its second line turned down for a loop, beside another controller, during a stall, or while the tables were read for a port.

**Cause.** Only entries of the line and fetches halted their submission. A line that waited anywhere else let the later ones by.

**Fix.** `gate/src/submissions.rs` knows every line that waits outside the line without being held, and halts those behind it. When an entry leaves the line to wait, its submission's later entries leave too. Halted lines go on one at a time, which keeps the work linear. At first, rivals for one `seq` that were halted went to the back of their list. The promise check showed that a sender's retries then piled up for good, so they now stay in order.

**Tests.** `crates/cluster/tests/fleet/gate_order.rs` is random, and its judge reads only the verdicts.

**Cost.** One line's wait for a stall or an agent now holds up the rest of its submission, on any switch. The entries behind a misfit of their submission are judged again.
