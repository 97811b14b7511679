# A start that was cut short forgot that its disk was damaged

**Found by** the model testers `operator` and `power`.

**How it showed.** The next start took a shortened log for whole, or founded an empty one. A power cut could also split what was set aside over two folders, and `log lost` read neither.

**Cause.** The evidence was removed some twenty syncs before the mark was stored. Setting aside was two renames that nothing finished.

**Fix.** An empty file, `damaged` or `setting-aside`, is made durable first, and removed last. The next start goes on from it.

**Tests.** `damaged_starts` in the simulation's `disks`, and `interrupted_set_asides` in `restores`. Both crash at each call in turn.

**Cost.** A few syncs at a start that finds damage. With no room for the mark, the start fails and cuts nothing.
