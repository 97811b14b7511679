# An older resync ended a refused report's blind spot

- **Found by** a model tester (`spots`: `older-resync-ends-blind`).
- **It showed** as a loop that the gate recorded, after a report with `seq` 2 was refused and the resync with `seq` 1 came behind it.
- **Cause.** A resync mended every refusal that had arrived before it, whatever the two `seq`s.
- **Fix.** It needs at least the refused `seq`. There are two exceptions. A `seq` that is over 1,024 ahead of all that has come, and of the resync, is taken to be garbled,
  or a typo could force a switch's numbers to their limit. And an agent sends in order, so its resync is newer than any refusal that came before.
- **What remains.** A refused report that overtakes a resync and over 1,024 other reports, none of which has come, looks just like a garbled `seq`.
- **Test.** `a_resync_that_a_refused_report_has_overtaken_does_not_mend_it`, of the command.
- **Cost.** After a typo that makes a `seq` a little too high, the resync must skip to it. `gate.lacking` has one more field.
