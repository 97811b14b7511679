# A verdict with over 4 MiB of witnesses fails a stock gRPC client

- **Found by** a model, reading the code.
- **It shows** as "message length too large" in a client that keeps gRPC's default limit. The change is recorded, and HTTP and hopcheck's own clients get its verdict.
- **Cause.** A verdict is one message.
- **Weighed, on paper only.** Pieces, as `JsonLines` has, help no client that isn't changed to join them, and break each that has raised its limit as the manual says. Leaving witnesses out breaks the promise of one for each kind and intent.
  Compression doesn't help, since the limit is on the unpacked message.
- **Fix.** Pieces after all, with `continues`, as for lines and tables. Sending the verdict without its witnesses would have let an old client take a late finding for an empty one.
- **Cost.** A client that had raised its limit must now join the pieces of such a verdict.
- **Test.** `a_stock_client_gets_a_verdict_with_very_long_witnesses`.
