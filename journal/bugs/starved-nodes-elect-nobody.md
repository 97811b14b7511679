# Starved log nodes never elected a leader

**Found by** a model developer, trying row 3.5 of the known bugs with starved log nodes.

**How it showed.** Three log nodes ran for 10 ms in every 100, under a timed wave of 3,000 changes a second. The leader was killed and restarted. No node campaigned, and no verdict came for the 90 and 98 s that two runs went on.

**Cause.** After a stall a node ignores silence for up to half an election timeout, so as to read what came meanwhile. Each stall began that anew, so with a stall in every tick it never ended. For the same reason a starved leader that had lost its quorum kept its office.

**Fix.** Silence is measured up to the first stall whose messages may be unread, and each stall is cleared by the time that the node has run since. That point always moves on. Timers decide only when to ask, so no promise depends on them.

**Afterwards** the same wave was answered in full. With the leader killed 5 times, 10 s apart, the longest time without a verdict was 2.4 s. With 14 kills, 4 s apart, it was 4.1 s. That is one run of each, on a busy machine.

**What is left.** Row 3.5 was seen once, with leaders that did change, so this may not have been its cause. It didn't show in these runs, nor earlier with starved verifiers.

**Tests.** `a_node_whose_every_tick_is_late_still_campaigns_and_still_gives_up_office`, and for the other side `a_pause_is_no_silence_even_just_after_another`.

**Cost.** None.
