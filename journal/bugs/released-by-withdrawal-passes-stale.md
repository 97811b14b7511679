# A gated line that a withdrawal released passed on top of a stale switch

- **Found by** a model tester (`steps`: `released-by-withdrawal-passes-stale`).
- **It showed** as `safe` for a change through a switch that had been blind for 17 s.
- **Cause.** It took the moment of asking from the awaited switch's last gated change, though that hadn't ended its hold.
- **Fix.** One that is woken by a withdrawal, a refusal or an edit counts as asked then (`Hold::Lifted`). To borrow only from the very `seq` that is awaited would have a switch's lines wait anew for one lagging switch, since they are woken together.
- **Test.** `gate_turns::a_line_that_a_withdrawal_releases_counts_as_asked_then`, in `cluster`.
- **Cost.** Such a line may wait for a stall.
