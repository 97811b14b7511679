# Python waited for ever on a dead connection

**Found by** the model tester `clients`.

**How it showed.** After a power cut of the cluster, `watch` stayed silent and `submit` never returned. `plan` ignored `timeout_s` with no gateway.

**Cause.** Nothing was sent on a waiting connection, and the restarted gateway passed its checks. `plan` had no limit.

**Fix.** Connections use TCP keepalive. `plan` has the limit of any other read.

**Test.** In `python/tests/test_connections.py`, `test_a_connection_whose_other_end_has_vanished_is_left`, which needs root, and the last.

**Cost.** A probe every 2 s on an idle connection. A plan that takes over a minute needs a larger `timeout_s`.
