# A diff names one lost address of 255, or none across a removed VRF

**Found by** the model testers `engine` (`diff-omits-destinations`) and `ledger` (`narrowed-diff-omits-removed-vrf`).

**How it showed.** A deny for a /24 below a permit for one host was listed as the loss of 10.1.2.0/32. With `--dst`, removing a VRF lost nothing.

**Cause.** A class was named by the prefix around one example. And `--dst` stood for that prefix in the VRFs that were left after the step.

**Fix.** A class is named by the smallest prefix that holds all that any entry lost or gained in it. A scope takes in removed VRFs.

**Tests.** `a_diff_names_the_smallest_prefix…` in `compare/tests/bounds.rs`, and `questions::an_export_keeps_what_names_a_removed_switch_or_vrf`.

**Cost.** Two distant losses in one class are named by a prefix that holds both, with `partly`.
