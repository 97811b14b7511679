# Steps of reports starved a slow gated change

**Found by** the model tester `gate`.

**How it showed.** A change of 50,000 routes had no verdict for as long as atomic reports came for one of its prefixes.

**Cause.** Such steps took no notice of the gate's reservation. They couldn't wait at all, so one that had only just overtaken an earlier report was refused too.

**Fix.** A step waits for the reservation, and later reports of its switches wait behind it without seeming held. Ahead of a missing `seq` it waits for a second, while its switches owe it. It isn't held for longer, since the manual promises a refusal there, and `submit` would never come to the file's next step.

**Tests.** `crates/cluster/tests/fleet/reported_steps.rs`.

**Cost.** A step behind a real gap is refused a second later.

**Left (K90).** To hold such a step for good is possible, and wasn't built. It would need all that a held report has: a place in `status`, in the bounds on held lines, in the search for cycles and in a resync's skipping.
Meanwhile its switches are blind and its sender is told, so nothing is lost or wrong. `a_step_waits_as_long_as_a_single_report_for_an_earlier_one` is expected to fail.
