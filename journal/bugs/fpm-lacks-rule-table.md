# With `--fpm`, a policy table was taken for empty

**Found by** the model tester `wires`.

**How it showed.** After the agent restarted, FRR's route in a table that an `ip rule` names was gone from the model, and a real loop was `safe`.

**Cause.** On connecting, zebra sends only the VRFs' own tables.

**Fix.** Such tables are read from the kernel, as the rules that name them are. Zebra's routes for them are passed over.

**Test.** `a_table_that_zebra_does_not_send_on_connecting_is_read_from_the_kernel` in `crates/hopcheck/tests/cli/agent/zebra.rs`.

**Tried.** On paper: making the rule unmodelled, as the import of FRR does. Nothing would ever show that the table is whole, so it would stay `unknown`.

**Cost.** With `--fpm`, each change in a table that is no VRF's takes a reading, and a burst of them is reported as one change after an `unchecked` rule.
