# A change to an unmodelled entry skipped the gate

**Found by** the model tester `proxy`.

**How it showed.** In `enforce`, an ACL redirect was pointed at a neighbour that sends the traffic back. The write got `OK` and no verdict.

**Cause.** The unmodelled rule was made from the entry's key and its action's name. So the write came to no operation, which the proxy takes for nothing to judge.

**Fix.** The rule has a digest of the entry's action, and of all that it refers to: next hops, groups, harmless entries such as tunnels, and members and groups of action profiles. An action that the mapping lacks is taken to refer to each such entry whose key is one of its parameters. The rule for too many ACLs has a digest of them all.
We thought of taking every helper entry to be referred to, but then one redirect would make each new next hop `unknown`. **Left:** an unknown action that finds its entry by a key of several fields, and forwarding tables by gNMI, where such a change is only missing from the history.

**Tests.** The first two of `entries.rs`, under `crates/hopcheck/tests/cli/proxy`.

**Cost.** Such writes are now `unknown`. A change of a group visits each route that names it. A reading asks for members and groups if the program has an action profile.
