# A TCP reset for one family was read as for both

**Found by** the random test with real packets, and left as a stated limit.

**How it showed.** `meta protocol ip tcp dport 22 reject with tcp reset` denied IPv6 too.

**Cause.** nft 1.0.6 lists the rule without its family.

**Fix.** Such a rule is in doubt, unless its table or a header that it reads has one family, or the next rule denies those packets anyway.

**Test.** `a_reject_implies_the_family_or_protocol_of_its_answer` in `crates/feeds/tests/feeds/nftables.rs`. Its firm case moved to an `ip` table.

**Cost.** `unknown` where the answer could be wrong.
