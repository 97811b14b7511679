# An alarm was dropped while its dry run waited its turn

- **Found by** the model tester `registrar`. One change lost TCP and UDP to a prefix, and the shown one was mended while two long dry runs ran. The other never paged.
- **Cause.** `retry_in_time` counted its ten seconds from the asking, so a trivial dry run that stood in the queue counted as too complex. The search that follows tries only other destinations.
- **Open.** It has no test yet.
- **Likely fix.** Count only the time at the shards, and ask again if the turn doesn't come.
