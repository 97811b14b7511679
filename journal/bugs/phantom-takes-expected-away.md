# A phantom took `expected` away

**Found by** the model tester `time`.

**How it showed.** A change whose only true finding was expected got a plain `unsafe`, because of a black hole that never existed.

**Cause.** Any firm witness settled its kind, and `unexpected` was kept from before the weighing.

**Fix.** While every unexpected witness is in doubt, the expected ones are suspected with them, within a shard and across shards. The rewind then gives an expected late finding, or an unexpected one.

**Tried or weighed.** A verdict with both witnesses would say more, but a judgement holds one for each kind.

**Tests.** `a_phantom_does_not_make_an_expected_finding_an_alarm`, in `crates/truth/tests/time/proofs.rs`.

**Cost.** Such a verdict is `unknown`.
