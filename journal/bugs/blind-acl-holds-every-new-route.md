# A blind switch's ACL held up every new route

- **Found by** the model tester `warden`. [An earlier fix](blind-sender-inconsistent.md) made it.
- **It showed** as `unknown` (`blind_spot`) for a route that no path of the blind switch touched.
- **Cause.** All that the blind switch's own tables denied counted as a path beside the new delivery, also where it denies every path.
- **Fix.** What its `in` filters deny or deliver doesn't count, and nor does what its `out` filters keep off all its links.
- **Test.** `a_blind_switchs_acl_holds_up_a_new_route_only_if_it_could_deny_just_some_paths`.
- **Cost.** None.
