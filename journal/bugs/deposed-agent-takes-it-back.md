# A deposed agent took its switch back, if it couldn't read its successor's changes

**Found by** the model tester `fabric`.

**How it showed.** A replaced box was heard again and resynced. The true agent, with 80,000 routes, exited, and `trace` said `delivered` while pings failed. Two agents with large tables resynced in turn for ever.

**Cause.** An agent looked for a rival's claim among the switch's recorded changes. Those are absent past 4 MiB, 10,000 changes or retention, and it took that for no rival.

**Fix.** `Changes` gives the latest claim apart from the changes, from the leader's table of owners. The agent goes by that alone.

**Test.** `agent::owners::a_replaced_agent_ends_although_its_successors_changes_are_too_many_to_read`.

**Cost.** A new field in `ChangesResponse` and in the leader's reply, and one call to the leader's thread for each comparison.
