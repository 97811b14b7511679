# A report that was too long made no blind spot

- **Found by** a model tester (`gate`: `oversize-report-not-blind`).
- **It showed** as a loop that the gate recorded.
- **Cause.** The line was cut at 64 MiB, so it wasn't JSON and named no switch.
- **Fix.** A cut line keeps its last 128 KiB, and its `switch` and `seq` are read from the fields at either end.
- **Tests.** `cli/blind_causes.rs`.
- **Cost.** None.
- **Left.** A gRPC message or an HTTP body that is past its own limit fails as a whole, unread, and makes no blind spot.
