# A change dated before its switch's progress report could wait for ever

- **Found by** a model tester (`known`: `two-agents-both-run --together`).
- **It showed** when two agents started together: not even `seq` 1 was recorded until some other switch made a timed change.
- **Cause.** One agent's resync was dated before the other's progress report. Such a change is given the time of its arrival, but that time wasn't noted as heard of, so the wait for it never began. An agent reports no later time until its resync is recorded, so nothing else moved the watermark. Any lone source whose clock stepped back could meet this.
- **Fix.** The guessed time counts as heard of (`order/src/sources/mod.rs`).
- **Test.** `order/tests/stepped_back.rs`.
- **Cost.** None.
