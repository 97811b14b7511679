# A blocked port with a long name forwarded

- **Found by** the model tester `steward`. It was a gap in [an earlier fix](ovs-blocked-port.md).
- **It showed** as `delivered` over `enp94s0f1np1`, which RSTP discarded on.
- **Cause.** `rstp/show` cuts a name to 10 bytes, and a row that named no port was passed over.
- **Fix.** Such a row is for the ports whose names begin with it. If there are several, and their rows differ, they are unmodelled.
- **Test.** `spanning_tree_lists_only_ten_bytes_of_a_ports_name` in `crates/feeds/tests/feeds/openflow.rs`.
- **Cost.** `unknown` on a forwarding port whose first 10 bytes a blocked one has too.
