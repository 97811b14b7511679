# A resync that was sent again after a clash mended the clashes after it

- **Found by** a model tester (`assayer`: `resent-resync-mends-later-clash`).
- **It showed** as a recorded loop. A collector restarted and numbered from 1, so its resync and its next report were refused. It sent them again under new `seq`s, and the resync alone made the switch trusted.
- **Cause.** Any later resync ended every clash. [The same for garbled reports](old-resync-mends-later-garbled.md) had been mended.
- **Fix.** A resync that is one of the clashes ends only those with lower `seq`s (`gate/src/missing.rs`). An agent's still ends all.
- **Test.** `nor_does_a_resync_that_clashed_mend_the_clashes_after_it` in `cli/blind_causes.rs`.
- **Cost.** A fresh resync with the very `ops` of one that clashed is taken for that, so the reports after it need their own `ops` or a second resync.
- **The limit.** A resync isn't known again if 64 other clashes came before it.
