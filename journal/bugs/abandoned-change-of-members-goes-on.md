# An interrupted `log members` went on, and removed a voter

**Found by** the model tester `operator`.

**How it showed.** The corrected command reported four voters, and the abandoned one then removed one. By reading, `log members` and `log backup` also worked on another log than their file names.

**Cause.** The leader didn't watch the request's link, and let several wait at once.

**Fix.** One change is under way at a time. While it waits for nodes to catch up, a later request or its link's end calls it off. It is never cut short between Raft's two entries. The commands refuse a leader of another log.

**Tests.** `crates/log/tests/log/admin.rs`.

**Cost.** None.
