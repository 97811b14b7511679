# No IPv6 dump beside a deletion was trusted

**Found by** the model tester `agent`.

**How it showed.** With 60,000 routes and 25 withdrawals a second, a new agent left its switch unmodelled for minutes, and a running one kept a route that a shut had flushed.

**Cause.** A deletion makes the kernel pass over routes in a dump. Every reading met one, so it was thrown away, or filled up from what was known.

**Fix.** Routes can be lacking only between two datagrams. Further dumps are cut at other places, until datagrams that overlap reach from the start to the end (`ipv6_dumps.rs`).

**Test.** `amid_deletions_the_table_is_read_whole_and_a_flushed_route_goes` in `crates/hopcheck/tests/cli`.

**Cost.** Such a reading takes two dumps, and at most six.
