# A dead gateway and a wrong static neighbour were `delivered`

**Found by** an earlier review, and reproduced by the model tester `known`.

**How it showed.** Pings were lost, with no verdict and a clean audit.

**Cause.** Nothing read the kernel's neighbour entries.

**Fix.** `import` reads `neigh.json`, and the agent polls the entries. A route is unmodelled if its gateway outside the network has failed, or if its gateway has a static entry that the linked port's link-local address doesn't confirm.

**Test.** `a_gateway_that_does_not_answer_is_unknown_until_it_does`, `a_static_neighbour_is_believed_only_if_it_is_seen_to_be_right` in `crates/hopcheck/tests/cli/agent/ports.rs`. `a_gateway_may_be_dead_or_have_a_wrong_static_entry` in `crates/feeds/tests/feeds/ports.rs`. The imports that live agents are held against now include `neigh.json` and `sysctl6.txt`.

**Cost.** Up to a tenth of a core for polling. A static entry that is right but can't be confirmed gives `unknown`.

**Still open.** A gateway that no packet has been sent to has no entry, and is taken to answer.
