# One line for a removed switch had a whole dry run refused

- **Found by** a model tester (`record`: `dry-run-all-refused`).
- **It showed** as `refused` for lines that don't name the switch.
- **Cause.** The leader gave the first line's problem to all, atomic or not.
- **Fix.** The gate refuses such lines singly.
- **Tests.** `gate_edits::a_line_for_a_removed_switch_is_refused_alone_in_a_dry_run`, in `cluster`.
- **Cost.** None.
