# A forked Python worker got another's verdict

- **Found by** the model tester `splicer`.
- **It showed** in a `multiprocessing` pool, after one call by the parent. A null route that the gate had turned down got another switch's `safe`, with `recorded=True`.
- **Cause.** The workers inherited the client's idle connection, and read each other's answers from it. A `watch` that had begun before the fork had the same flaw.
- **Fix.** A connection is used only by the process that opened it. A child's `watch` goes on from its place, on a new one. This goes by the process id, since a server that forks in C runs no `os.register_at_fork` hook.
- **Tests.** The two `test_a_forked_process…` in `python/tests/test_connections.py`.
- **Cost.** None.
