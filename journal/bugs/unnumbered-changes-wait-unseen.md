# Unnumbered gated changes hung, swapped, or closed a switch to everyone

- **Found by** model testers (`gate`: `unnumbered-hang`, `unnumbered-swapped`, `orphan-closes-gate`, `atomic-turn-stall`; `record`: `unnumbered-out-of-order`, `gate-hang-unnumbered`, `dead-gateway-blocks-switch`, `unnumbered-cycle-hangs`; `clients`: `gated-line-behind-held-one-hangs`).
- **It showed** behind a held unnumbered change: the later ones got no `Hold`, outlived their sender, and were missed by the search for cycles. A step of many switches that waited there stalled the leader.
- **Cause.** They waited in a list of their own, which holds, `status`, withdrawal and that search didn't see, and which was gone through in quadratic time.
- **Fix.** One behind a held turn is held itself (`gate/src/numbering.rs`). Withdrawal marks a sender's candidates wherever they are, and once one is dropped, so are the unnumbered ones behind it. A copy waits for its original, so the two never share the line.
- **Tests.** `gate_turns`, in `cluster`.
- **Cost.** Each unnumbered line behind a held one counts toward the limit on held changes.
