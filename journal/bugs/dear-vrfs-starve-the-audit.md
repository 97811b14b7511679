# Dear VRFs left no work for the audit of the last

- **Found by** a model tester (`meter`: `dear-vrfs-starve-the-audit`).
- **It showed** as a null route in a VRF of two routes that no audit listed, behind 150 VRFs with one very large graph each.
- **Cause.** Each VRF could use half of what was left.
- **Fix.** Each VRF and family, and each intent, also has an equal part of its own. Once half of a share is used, single headers are only [sampled](fault-in-a-large-graph.md), so a dear one can't use up the rest.
- **Test.** `many_vrfs_with_such_a_graph_leave_work_for_the_audit_of_the_last`.
- **Cost.** An audit that uses all it may takes half as long again. A large VRF behind many dear ones may still be listed as too complex.
