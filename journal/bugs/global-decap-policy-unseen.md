# gNMI: a global policy was missed, and route counts were doubted

**Found by** the model tester `proxy`.

**How it showed.** A switch's global decapsulation policy was recorded as plain routing, so the gate reported a false loop. A switch with `aft-summaries` was wholly unmodelled.

**Cause.** The proxy subscribed only to interfaces' policies, and took every unknown container under `afts` for a table.

**Fix.** It subscribes to that leaf too, and the policy makes the switch unmodelled. If the switch refuses the paths, it asks again without it. Summaries are harmless.

**Tests.** Two cases of `each_feature_is_modelled_as_specified_or_not_at_all`, and the refusal in Python's `test_forwarding_tables_follow_gnmi_with_a_login`.

**Cost.** One refused subscription on older switches.
