# A missing dump of legacy iptables cast no doubt

**Found by** the model tester `imports`.

**How it showed.** A router dropped everything by a legacy rule, and only its neighbour had `iptables-legacy.txt`. `trace` was sure of delivery.

**Cause.** `iptables.txt` stood in for it, since `iptables-save` warns of legacy tables. But it does so on standard error.

**Fix.** It stands in only if its heading shows the legacy backend. Headings of 1.8.0 to 1.8.8 aren't trusted to. Likewise `nft.json` no longer stands in for an `iptables.txt` that is perhaps the legacy one elsewhere.

**Tests.** `crates/feeds/tests/feeds/missing.rs`.

**Cost.** More imports have the note that legacy rules weren't dumped.
