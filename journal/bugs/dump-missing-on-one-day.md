# A dump that was missing from one folder removed its rules

**Found by** an earlier review, which left it as a stated limit.

**How it showed.** By reading: without Tuesday's `nft.json`, the change from Monday deleted the firewall.

**Cause.** A missing dump counted as an empty one.

**Fix.** A switch is unmodelled in a folder that lacks a dump which another has for it.

**Test.** `a_firewall_that_only_one_of_two_dumps_has_has_not_been_removed` in `crates/feeds/tests/feeds/settings.rs`.

**Cost.** `unknown` where the answer could be wrong.

**Still open.** A dump that no folder has is only a note. Nothing tells a router with no firewall from one whose firewall wasn't dumped, and doubting all would make every import of routes alone `unknown`.
`known_issue_a_firewall_that_was_not_dumped_is_not_taken_for_none` in `crates/feeds/tests/feeds/open_bugs.rs` is expected to fail: its second import has the very files of a router with no firewall.
