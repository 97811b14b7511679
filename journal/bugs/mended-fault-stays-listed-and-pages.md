# Any overlapping pending change was taken for an outage's repair

**Found by** the model tester `clients3` (finds 1 and 5). The first was caused by a fix of this round.

**How it showed.** A switch reported a lost rack's route again while an unrelated change of a port was unconfirmed. The page went on, and `faults` listed a false witness. A repair that was undone and gated again resolved the page uninstalled.

**Cause.** An alert was kept by footprints and positions, which say nothing of what mended it.

**Fix.** It is kept only if one of its headers has no finding on the cut, and has one on the cut less the uninstalled steps. If retention has dropped those, it is kept. `faults` leaves such an outage out.

The first fix tried only the witnesses, so a report that mended their half of a prefix ended the page (the model tester `time5`). Up to 256 runs of addresses between routes are now tried too.

**Test.** `crates/faults/tests/tracking/paging/uninstalled.rs`.

**Cost.** While a repair is pending, each sweep sifts the steps since it.
