# gRPC options after the first request were ignored

- **Found by** the model tester `splicer`, by reading.
- **It showed** as a change that was sent with `if_safe`, in a call that had begun without it, and was recorded ungated. In `Propose`, a later `dry_run` was ignored too, so the file was recorded.
- **Cause.** Only the first request's options were read. The `.proto` said so, but the gateway said nothing.
- **Fix.** A request with other options than the first's ends the call with `INVALID_ARGUMENT`, before its changes are taken. The same options, or none, pass as before.
- **Test.** `crates/hopcheck/tests/cli/grpc_options.rs`.
- **Cost.** A program that sent options which were ignored now fails.
