# A second reading of the new shortcuts

A model that wrote none of this code read it at bb5afade, for a few minutes. It ran cases through an author's build of `hopcheck-compare` from about that commit, and built nothing.

## Found: a new odd exit gives a false `safe`

One exit of an outer prefix stands for the rest in the classes inside. If that switch gains an odd exit in a prefix between the two, it hides its outer exit.
The classes inside aren't checked again, since only an odd exit seems to have come. Nor do they hear when the hidden exit goes, which takes the outer marks away.
Their own exits and the remaining outer ones then differ with no mark, and a route that forks to both is called `safe`.

| case, for `hopcheck-compare --case` | shows |
|---|---|
| [odd-exit-false-safe.txt](odd-exit-false-safe.txt) | The wrong verdict, on default settings. Its 200 idle switches keep the check of marks from failing first |
| [odd-exit-hides-the-one-that-stood-for-all.txt](odd-exit-hides-the-one-that-stood-for-all.txt) | The missing mark, on four switches with tiny limits |
| [odd-exit-comes-as-a-filter-goes.txt](odd-exit-comes-as-a-filter-goes.txt) | The same, where the outer exit is a filter that goes in that step |

The guard that was proposed, and not tried: in `review_odd_exit`, a new end is unfelt only if the switch's route for that prefix was no exit before the step, and the step edits none of its filters.

## Read and tried, with no mismatch

It read `odd_exits`, `ends`, `stubs`, `zones`, `respelling`, `dead` and `only_gains_unused_links` in the proof, and the sweep's `local`, `claims` and `descent`.

| suspicion | tried |
|---|---|
| An odd exit at a stub, a bypassed link, and a null route with an exit's colour, together | Four scenes: 20,000 steps of their sequences, and 85,000 of variations |
| Dead actions beside groups, policy routes and new links, and the local arguments there | Four scenes: 51,000 and 106,000 steps |
| `note_unused_links` doesn't call `note_deny` for a deny that waited on the unlinked port, so a closed flow may miss it | 16 cases. The ACL's own mark seems to cover it |
| Other orders of exits in nested prefixes | 2,600 random cases of 16 steps |

That is weak evidence: none of these runs found the bug above, although 1,500 of the last were free to.

## Not done

Respelling and the descent's listing were read, but got no case of their own. Rewrites, hairpins and IPv6 were in no case. The sweep's lanes weren't read, and seed 7283 was left to another.
