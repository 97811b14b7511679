# An older resync ended a refused report's blind spot

- **Found by** a model tester (`spots`: `older-resync-ends-blind`).
- **It showed** as a loop that the gate recorded, after a report with `seq` 2 was refused and the resync with `seq` 1 came behind it.
- **Cause.** A resync mended every refusal that had arrived before it, whatever the two `seq`s.
- **Fix.** It needs at least the refused `seq`. There are two exceptions. A `seq` that is over a billion ahead of all that has come, and of the resync, is taken to be garbled,
  or a typo could force a switch's numbers to their limit. And an agent sends in order, so its resync is newer than any refusal that came before.
- **The bound was 1,024 at first,** and a report that had overtaken more was taken to be garbled. No switch has a billion on their way, and a skip of that size leaves plenty of numbers.
- **Test.** `a_resync_that_a_refused_report_has_overtaken_does_not_mend_it`, of the command.
- **Cost.** After a typo that makes a `seq` too high, the resync must skip to it, or an administrator must retire the switch. `gate.lacking` has one more field.
