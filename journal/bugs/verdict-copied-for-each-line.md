# An atomic step's witnesses were copied for each of its lines

**Found by** the model testers `clients`, `gate` and `record`.

**How it showed.** A step of 4,000 lines that broke 500 intents took gigabytes on the leader, which fell silent. The gateway sent the step again without end, and every client stalled.

**Cause.** The leader cloned the verdict for each line, and put 4,096 in a message whatever their size. The gateway, HTTP and the command each held all the copies.

**Fix.** The lines share one verdict, on the leader, in a message and in the gateway, which encodes a line only when it is read. Messages of answers are cut by
the bulk of their witnesses too. A long HTTP answer is streamed, and the command copies the witnesses as it prints.

**Test.** `a_steps_witnesses_are_kept_and_sent_once` in `crates/cluster/tests/fleet/steps.rs`.

**Cost.** A new form of the leader's answers. An HTTP answer over 16 MiB is chunked. A client still receives every copy, since each line has the whole verdict.
