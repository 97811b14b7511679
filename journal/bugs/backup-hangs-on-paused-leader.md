# A backup waited for ever on a frozen leader

**Found by** the model tester `upkeep`. The cluster went on under another leader, and `log backup` neither ended nor said a word. `log members` would have done the same.

**Cause.** The answer may rightly take minutes, so it had no limit, and a paused process's kernel answers the keep-alives.

**Fix.** While it waits, the command asks that node every 2 s whether it leads. If not, it starts again with the next leader. **Cost:** none.

**Test.** `a_backup_goes_on_with_the_next_leader_if_its_own_freezes`.
