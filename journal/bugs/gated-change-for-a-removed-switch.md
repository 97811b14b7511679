# A waiting change passed for a switch that had been removed

- **Found by** a model tester (`gate`: `gated-for-removed-switch`), and for dry runs by a model that read the code.
- **It showed** as `safe` and recorded, since it acted on nothing.
- **Cause.** Names were checked only on arrival.
- **Fix.** They are checked whenever a candidate joins the line, and when a dry run is asked and answered. A removal wakes the held changes.
- **Tests.** `gate_changes::a_held_change_is_refused_once_a_switch_that_it_names_is_removed` and `a_dry_run_that_waits_is_refused_once_its_switch_is_removed`, in `cluster`.
- **Cost.** None.
