# A chain whose name begins with # failed an import

**Found by** the model tester `imports`.

**How it showed.** The whole import was refused.

**Cause.** The shell-style splitter took the name for a comment.

**Fix.** A `#` that begins a word is escaped first.

**Tests.** `crates/feeds/tests/feeds/odd_text.rs`.

**Cost.** None.
