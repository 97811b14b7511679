# Volumes that were full for a moment lost the whole log at the next reboot

**Found by** the model tester `power`.

**How it showed.** A sync of a ledger file failed with ENOSPC on all three nodes. The cluster went on, and after a clean reboot every snapshot was damaged.

**Cause.** The ledger left the sync to the log, which put that snapshot off. The next one synced the same file again, which succeeds on Linux and writes nothing.

**Fix.** The ledger syncs each file through the descriptor that wrote it, before it gives the file its name. If that fails it deletes the file, and writes it again from memory.

**Tests.** `failed_ledger_syncs` in the simulation's `disks`.

**Tried.** Having the next snapshot copy the file was considered, but the kernel may have dropped its pages by then.

**Cost.** One more sync for each ledger file, on a background thread.
