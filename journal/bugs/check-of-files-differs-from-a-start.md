# The check of all files and a start disagreed about damage

**Found by** the model tester `operator`.

**How it showed.** The check passed a sealed segment that was cut short, zeroed or missing. And it stopped a node for an unreadable segment, which every start then failed on.

**Cause.** The check looked at each file alone. The start took EIO for a fatal error.

**Fix.** The check holds each segment against the length and seal that the writer has synced. A start counts an unreadable segment as damage, and keeps it by a hard link.

**Tests.** `crates/log/tests/log/scrub.rs`.

**Cost.** None.
