# A revoked credential's `confirm` counted

**Found by** the model tester `clients`.

**How it showed.** A gateway that was cut off took the confirmation, and passed it on once it was back. The change behind was then `clear` too early.

**Cause.** The gateway kept the waits and confirmations of calls that had gone, and sent them unchecked, to a restored log too.

**Fix.** Each is sent only while its call is open and its credential stands. A restore ends every call.

**Tests.** `crates/gateway/src/core/tests/restores.rs`.

**Cost.** None: a client sends again what wasn't answered.
