# A search missed late findings, and called a judged change `unknown`

**Found by** the promise check, with seeds 101 and 103, and by the model tester of the console.

**How it showed.** After a timed wave, a search for `unsafe` found none of 32 late findings, and their changes were plainly `safe`. Just after an outage, a
change whose sender had its verdict showed as `unknown` (`deadline`). The check had come to excuse that in any search of over 2 s.

**Cause.** A search read only stored verdicts. It read no notices, and verdicts are given out before they are stored.

**Fix.** A line has its step's `late_findings`, and such a change counts as `unsafe` too. For a verdict that isn't stored, the search asks the leader. If the step is from
before that leader and has yet to be judged again, it waits. The check now demands every verdict that a client had when the search began, and the late findings.

**Test.** `crates/hopcheck/tests/cli/searches.rs`, `test_a_search_for_unsafe_finds_late_findings` in `python/tests/test_console.py`, and `crates/ledger/tests/ledger/searches.rs`.

**Cost.** With a new leader and a shard down, a search that finds an unjudged change waits for the shard. A node's first search reads the retained notices, and then keeps
24 bytes for each late finding. Notices about edits gain the field `edit`. No file changes its format.

**Left.** A late finding about an edit that 09f60b3 stored doesn't say which edit, so only `watch` has it.
