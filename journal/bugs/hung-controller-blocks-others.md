# One hung controller blocked all others

**Found by** the model tester `proxy`.

**How it showed.** A controller that was paused in four large reads kept every other from that switch.

**Cause.** All share one HTTP/2 connection to the switch, whose window of 5 MiB the unread streams filled.

**Fix.** The connection's window is 2 GiB, and a stream's 1 MiB.

**Tests.** The second of `hangs.rs`, under `crates/hopcheck/tests/cli/proxy`.

**Cost.** A hung call holds up to 1 MiB. Over 2,000 of them for one switch would still block it.
