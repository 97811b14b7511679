# `replay` gave up on a held line during an outage

**Found by** the model tester `clients`.

**How it showed.** With two processes and the log paused for 4 s, one answered `held` for a line that waited for the other's.

**Cause.** The two seconds that it waits for held lines ran through the outage, which the manual says that it rides out.

**Fix.** They start afresh after an outage. With a deadline, an outage also ends the wait at the start after 3 s.

**Test.** `crates/client/src/gateways/tests.rs`.

**Cost.** None. The same tester saw `submit --deadline-ms` take one deadline for each 32,768 lines. That is unchanged, since each change has its own
deadline: one clock for the file would cut short long files on a healthy cluster.
