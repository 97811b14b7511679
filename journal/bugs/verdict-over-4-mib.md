# A verdict with over 4 MiB of witnesses fails a stock gRPC client (open)

- **Found by** a model, reading the code.
- **It shows** as "message length too large" in a client that keeps gRPC's default limit. The change is recorded, and HTTP and hopcheck's own clients get its verdict.
- **Cause.** A verdict is one message.
- **Weighed, on paper only.** Pieces, as `JsonLines` has, help no client that isn't changed to join them, and break each that has raised its limit as the manual says. Leaving witnesses out breaks the promise of one for each kind and intent.
  Compression doesn't help, since the limit is on the unpacked message.
- **Not mended.** No fix was built. The likeliest is to send the verdict without its witnesses, and those in later messages that hopcheck's clients join.
- **Cost.** As it stands, such a client's call or watch fails at that verdict each time, until it raises its limit. The fix would change `Submit`, `Propose`, `Watch` and both clients, and a client that has raised its limit would lose those witnesses until it is changed.
- **Test.** `known_issue_a_stock_client_gets_a_verdict_with_very_long_witnesses`.
