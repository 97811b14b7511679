# `--propose` ignored parts of an edited dump

**Found by** the model tester `agent`.

**How it showed.** An `ip rule` that was appended to the dump, an nftables command, an `element` object and a rule with an `index` each gave an empty proposal, which passed. Installed, each made a loop.

**Cause.** The readers took a dump to be as a tool lists it.

**Fix.** Rules are sorted by priority. What `nft -j -f` obeys and no listing has is refused, in `import` too.

**Tests.** `crates/feeds/tests/feeds/reserves.rs`.

**Cost.** None.
