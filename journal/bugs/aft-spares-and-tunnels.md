# gNMI: spare next hops and connected tunnels were misread

**Found by** the model tester `connect1`.

**How it showed.** A group with a member of weight 0 was a firm `no_live_port` where packets loop. A connected route by GRE was firmly delivered.

**Cause.** Idle members were dropped with no premise. Any connected route that didn't lead to an edge port was taken for a link's.

**Fix.** Such a member is a backup, with the same premise. A connected route whose next hop has a leaf that isn't understood is unmodelled.

**Tests.** `a_member_of_weight_0_is_a_backup`, and a case of `each_feature_is_modelled_as_specified_or_not_at_all`.

**Cost.** None.
