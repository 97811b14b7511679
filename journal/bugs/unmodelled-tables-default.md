# The default action of an `unmodelled` table was ignored

**Found by** the model tester `proxy3`.

**How it showed.** The gate sent traffic into a switch that dropped everything.

**Cause.** `decides_paths` lacked that kind, so the default was neither read nor taken from the P4Info.

**Fix.** It has it. SAI has such tables, and a switch that answers `UNIMPLEMENTED` for default entries is read without them, as before.

**Test.** `an_unmodelled_tables_default_action_is_unmodelled_too` in `crates/hopcheck/tests/cli/proxy`.

**Cost.** None.
