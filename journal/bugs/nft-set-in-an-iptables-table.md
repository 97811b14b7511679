# A rule with a set matched every packet

**Found by** the model tester `feeds`.

**How it showed.** One rule that nft added to Docker's or ufw's table made a `DROP` policy vanish.

**Cause.** Every rule of nft's listing was replaced by `iptables-save`'s line, which silently leaves a set out.

**Fix.** Only rules with an extension are replaced.

**Test.** `a_rule_of_nft_in_a_table_of_iptables_keeps_its_set` in `crates/feeds/tests/feeds/settings.rs`.

**Cost.** None.
