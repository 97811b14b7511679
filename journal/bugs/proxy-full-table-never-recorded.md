# The proxy never recorded a full table

**Found by** the model tester `proxy`.

**How it showed.** With 1,050,000 routes, each resync was refused as over 64 MiB, and the switch was read again without end.

**Cause.** Every report was one line.

**Fix.** A report past a line's limits goes in parts, and the switch is unmodelled between them. **Left:** a gated change that large is refused.

**Tests.** `a_change_that_is_too_long_for_a_line_is_recorded_in_parts` in `crates/hopcheck/tests/cli/proxy`.

**Cost.** Such a change's verdicts are `unknown`, so only an audit shows its faults. Each report is encoded twice.
