# Clients that stopped reading blocked all large uploads

**Found by** the model tester `connect4` (find 6).

**How it showed.** Three large dry runs whose answers nobody read kept a gateway's room for uploads, and `submit` of 4.5 MB waited for good.

**Cause.** A file counts until its answers are read, and only requests were watched for [stalls](stalled-uploads-block-reports.md).

**Fix.** A task passes the answers on. If the client takes none for 5 s while others are turned away, it drops them, and the call ends with `UNAVAILABLE`.

**Test.** `so_does_one_whose_answers_are_not_read` in `gateway/src/inflow/tests.rs`.

**Cost.** A task for each `Propose`. A client that is dropped so has to send its file again.
