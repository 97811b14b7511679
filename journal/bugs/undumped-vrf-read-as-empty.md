# A VRF that wasn't dumped was read as empty

**Found by** the model tester `imports`.

**How it showed.** SONiC's `show ip route json` lists the default VRF alone. `audit` passed over a loop in another, and `trace` was sure of no route there.

**Cause.** Only the reader of EOS held the dumped VRFs against the ports.

**Fix.** Every reader of routes does so, except that of APPL_DB, which has all VRFs. A live, numbered port gives its VRF a connected route, so a VRF with none wasn't dumped.

**Tests.** `crates/feeds/tests/feeds/missing.rs`.

**Cost.** Such a VRF is `unknown` until it is dumped.
