# A report that was too long made no blind spot

- **Found by** a model tester (`gate`: `oversize-report-not-blind`).
- **It showed** as a loop that the gate recorded.
- **Cause.** The line was cut at 64 MiB, so it wasn't JSON and named no switch.
- **Fix.** A cut line keeps its last 128 KiB, and its `switch` and `seq` are read from the fields at either end.
- **Tests.** `cli/blind_causes.rs`.
- **Cost.** None.
- **The same for a whole request.** A gRPC message, a bare socket's or an HTTP body that was past its own limit failed unread. It is now searched for each line's `switch` and `seq` as it comes,
  and a malformed report for each switch is refused before the call fails (`gateway/src/oversize`). So that failure takes as long as the upload, and waits for a leader.
- **Only the first GiB was searched at first.** Now a gRPC message is searched whole, and an HTTP body, which may be endless, until a GiB has had no new report
  (`a_search_goes_on_for_as_long_as_it_finds_new_reports`). A client that hangs up before the failure may leave no blind spot, as with any report that never arrives.
