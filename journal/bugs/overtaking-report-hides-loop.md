# A report that overtook an install hid a loop

**Found by** the model tester `clients3` (find 3).

**How it showed.** No `unchecked` line came if the report arrived after the confirmation, the agent was paused, the leader changed, 16 other changes were pending, or the report had a `step`.

**Cause.** Only one change that was pending at arrival was followed, in memory, and any confirmation counted as in time.

**Fix.** Changes of switches with agents are kept apart for the rewind window, each with the time until which it was uninstalled. A report is held against all that it overlaps. Past 256, or after 5 s of silence, it is unchecked. A new leader reads the reports behind the pending changes again, from a stored position. Left: an agent does not date its confirmations, so it gets 100 ms, or a second amid a burst. A new leader knows nothing of changes that had ended.

**Test.** `so_it_is_once_however_late_either_is_heard_of` in `fleet/pending.rs`.

**Cost.** The value `gate.overtaken`, which earlier releases pass over.
