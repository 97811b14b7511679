# The permit for a router's own address hides a deny that is gated later (open)

- **Found by** the model tester `cooper`. 4f0e5179, which [keeps gated priorities](plain-deny-loses-priority.md), made it.
- **It showed** as a `safe` deny for the router's own address at priority 50, against a reach intent, after a ban at 50 had been installed. Put in the input chain, the deny stopped pings that the trace called `delivered`.
- **Cause.** The agent raises `route 10.1.1.1/32`, a permit for all packets to that address, to 51, since the ban in the forward chain spares them. The later deny lies under it, and counts as idle. No report corrects that, as input chains aren't lowered.
- **No fix was tried.** A gated filter doesn't say which chain it is for, and in the forward chain this one is harmless. Raising only the packets that each ban shares with each address takes a filter for every such pair, and still fails under a ban that covers the address.
- **Why 4f0e5179 stays.** The old bug was worse: one such ban cost all gated filters their priorities, so unsafe changes to forwarded traffic passed. This one concerns only packets for the router itself.
- **Workaround.** Gate such a deny above the `route` filters that `show` lists.
- **Test.** `known_issue_they_hide_no_deny_that_is_then_gated_for_such_an_address`.
