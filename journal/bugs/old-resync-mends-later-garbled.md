# A garbled resync that was sent again mended the garbled reports after it

- **Found by** the model tester `turnstile`. The fix for [garbled-reports-counted](garbled-reports-counted.md) had made it.
- **It showed** as a recorded loop. A collector's resync and its next report were refused for their `seq`s, and sent again in order. The resync alone made the switch trusted.
- **Cause.** A resync mended every garbled report, even if its own `ops` showed that it had come before them.
- **Fix.** A resync that is one of the kept reports mends only those up to itself. So that it can be found, one report too many, or one with unreadable `ops`, no longer empties the list. An agent's resync still mends all.
- **Tests.** `a_garbled_resync_that_is_sent_again_…` in `cli/blind_causes.rs`, and `a_resync_that_is_one_of_them_…` in `gate/src/garbled.rs`.
- **Cost.** A fresh resync with the very `ops` of a garbled one is taken for that, so the reports after it need their own `ops` or a second resync. The stored format is the same.
- **The limit.** A resync isn't known again if its `ops` were unreadable, or if 64 other garbled reports came before it.
