# A gNMI switch kept another sender's change

**Found by** the model tester `proxy`.

**How it showed.** A wrong report stayed in the trusted record, and the gate passed a real loop.

**Cause.** The proxy passed over foreign `seq`s for such a switch, since a controller may gate its changes.

**Fix.** It resyncs once the latest foreign change is 30 s old, and no sender that waited has time left. We tried to take back a report at once, but the history doesn't say whether a change was gated.
**Left:** a wrong report is trusted for those 30 to 40 s. `Changes` would have to say what is pending.

**Tests.** `anothers_change_is_taken_back_once_its_time_is_over` in `crates/hopcheck/tests/cli/proxy`.

**Cost.** None.
