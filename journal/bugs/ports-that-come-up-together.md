# Ports that come up together give one `unknown`

- **Open. Found by** a model.
- **It shows** as a change with `unchecked` in its `meta`. The difference then gets a firm verdict.
- **Cause.** The kernel alters routes with no message when a link changes, and one reading shows only the state after both. The state between really goes unseen (`observer/splice.rs`).
- **No fix was tried.** It would have to work out that state from the last, and a mistake there is a false alarm or a missed loop, which is worse.
- **Test.** `known_issue_ports_that_come_up_together_leave_no_gap`, which is expected to fail.
