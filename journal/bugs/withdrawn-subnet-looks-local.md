# In one dump, a subnet that was withdrawn everywhere is declared local

**Found by** an earlier review.

**How it showed.** By reading: the audit of such an import is clean.

**Cause.** The forwarding tables of a withdrawn subnet and of one that was never announced are the same, so nothing in these dumps tells them apart.

**Fix.** None. A note names each such subnet. With an earlier dump or an agent, the withdrawal is `unsafe`.

**Tried.** On paper: declaring no such subnet. Every import with a storage or out-of-band subnet would then list black holes. Only a routing daemon's configuration says what was meant to be announced, and a subnet that was taken out of that looks no different either.

**Test.** The last in `crates/feeds/tests/feeds/open_bugs.rs`, which is expected to fail.

**Cost.** None.
