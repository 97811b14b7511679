# A retry under a key was recorded twice, or said not to be recorded

- **Found by** model testers (`clients`: `blank-line-defeats-key`, `python-long-gated-call-recorded-twice`; `gate`: `key-blank-line`; `known`: `recorded-but-refused`).
- **It showed** after a blank line was added, after Python sent 90,000 lines again, and after the line's switch was removed.
- **Cause.** HTTP knew a line by its physical number. Python sent more again than the gate remembers. Names were checked before the memory.
- **Fix.** HTTP counts changes, from an `offset`. Python sends unnumbered gated changes 10,000 at a time. The memory comes first.
- **Tests.** `cli/late_copies.rs`, `python/tests/test_resends.py`.
- **Cost.** An HTTP body with blank lines that was first sent to an earlier release isn't known as a retry.
- **Left.** Python sends a call whole if a line has a `seq` or an `after`. See also [forgotten keys](key-forgotten.md).
