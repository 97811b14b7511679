# A cut report was resent ahead of its switch's held one

- **Found by** a model tester (`audit2`).
- **It showed** after a failover. `submit` resent a cut report 2 before the held report 1, which then ended the blind spot, and the gate recorded a loop.
- **Cause.** The order of resending read no switch from a malformed line, so the line waited for nothing.
- **Fix.** It uses `identity_of`, as the refusal does. A `seq` that may have lost digits is ignored.
- **Tests.** `a_cut_line_stays_behind_its_switchs_held_one`, in `crates/client/src/session/resend.rs`.
- **Cost.** None.
