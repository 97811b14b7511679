# A restart after a failed sync lost every later change

**Found by** the model tester `power`.

**How it showed.** Nodes that were restarted after ENOSPC or EIO went on, and had a hole in their logs after the next reboot.

**Cause.** A start read the failed write from the page cache, and synced it without writing it. A last write that was a seal was not synced at all.

**Fix.** A start writes the last write again, and then a new seal. On a full disk it does so once there is room, and until then doesn't report its vote as stored.

**Tests.** `failed_syncs` and `interrupted_starts` in the simulation's `disks`.

**Cost.** A start writes up to one group commit again.
