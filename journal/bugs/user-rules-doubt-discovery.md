# A rule for a local user made all forwarded IPv6 unknown

**Found by** the model tester `fabric`. The fix of [chains that drop discovery](chains-that-drop-discovery.md) made it.

**How it showed.** With `meta skuid 33 reject` or `-m owner --uid-owner 33 -j REJECT` in an output chain, IPv6 through the router was `unknown`, and a warning fired.

**Cause.** The match counted as one that may hold for neighbour discovery, which the kernel sends from no user's socket.

**Fix.** Those messages have no `skuid` or `skgid`, and iptables's `--uid-owner` and `--gid-owner` are read as those. Negated, iptables's match does hold for them, so it still casts doubt.

**Test.** `discovery::the_kernels_own_messages_have_no_user`.

**Cost.** None. An input chain that drops by a dynamic set or a MAC address still casts doubt.
