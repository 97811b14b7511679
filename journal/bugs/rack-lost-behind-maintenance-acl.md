# Routes that were lost behind a deny stayed silent

**Found by** the model tester `pages5` (find 5).

**How it showed.** A deny fenced a rack, its routes went, and the deny was deleted. Nothing paged.

**Cause.** A claim that delivered nothing when it ended owed nothing, and nothing remembered that it had delivered before the deny.

**Fix.** When a switch comes to deny an address that it delivered, or a rewritten prefix by name, that gets a debt with a *fence*. It isn't due while the switch claims the address or denies all of it. The claim's end can retire it as usual. A fence is stored as a retirement of length 255, which 0.7.0 takes for one that never ends.

**Not taken.** Owing every claim that ends, as 0.7.0 did. That pages for a rack that never worked, and for null-routing a host that an ACL already blocks.

**Test.** `routes_that_are_lost_behind_a_deny_page_once_it_is_lifted` and the five after it in `crates/faults/tests/tracking/paging/firewalls.rs`. The judge now demands the page too, where it took either answer.

**Cost.** A debt for each prefix that a change has fenced off, for as long as the deny stands, and a replay for the step that did so.
