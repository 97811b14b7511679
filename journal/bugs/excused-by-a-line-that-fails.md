# A resent line was excused by a later line that didn't pass

- **Found by** a model tester (`vault`: `excused-by-a-line-that-fails`).
- **It showed** as `safe` for a detour that would now loop, in a file that was run again, while the line that ends the detour was `undone`, refused or left out.
- **Cause.** A later line excused it by its `seq` alone, whatever its own outcome or operations. Only the last such line was awaited.
- **Fix.** The copy needs, for each key that it writes, the last line that undid it. In another submission each must come behind it unaltered, and pass. Under the same key the ledger tells whether they would pass.
- **Not chosen.** Waiting for those lines under the same key too. A retry may rightly come in slices, or leave out lines that were answered. So a key still stands for the same lines.
- **Test.** `a_later_line_excuses_a_resent_one_only_if_it_passes_again_itself`, of the command.
- **Cost.** Two more reads of the switch's later changes for such a retry, with the submission's own in memory. With no key, a chain of lines that each undo the one before must fit in 16,384 lines.
