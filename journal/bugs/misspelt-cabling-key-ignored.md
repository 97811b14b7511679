# A misspelt key of cabling.json was ignored

**Found by** the model tester `imports`.

**How it showed.** By reading: `managment` had no effect, and no note.

**Cause.** Unknown keys were dropped.

**Fix.** A note names them. Refusing them would break files that carry a comment.

**Tests.** `crates/feeds/tests/feeds/cabling.rs`.

**Cost.** None.
