# Fast verifiers made a new leader date untimed changes ahead

- **Found by** a model tester (`horologe`). The [second fix of the gate](gate-passes-in-backlog.md) had made it.
- **It showed** when only the verifiers' clocks were 30 s fast, in a leader's first 90 s, with reports that took 150 ms of an allowed 400. Every source was stale, the gate was shut, and a loop was reported that never existed.
- **Cause.** A new leader takes itself for slow if the verifiers are ahead of it, unless the sources bear it out. They did so only within 100 ms, whatever delay the settings allow.
- **Fix.** Sources that are prompt by the leader's clock bear it out too (`Clock::inherited_offset_us`).
- **Test.** `nor_do_they_or_fast_verifiers_if_reports_take_as_long_as_they_may` in `order/tests/cluster_time.rs`.
- **Cost.** A slow new leader misses a backlog that exceeds its error by up to `max_wait_ms`. That was 100 ms, and still is with the default settings.
- **Left.** If the sources are later than that as well, newly fast verifiers still do this for those 90 s, which 01cb2caa didn't. A slow leader in a longer backlog hears the same, and needs the verifiers' time. `known_issue_newly_fast_verifiers…` shows it.
