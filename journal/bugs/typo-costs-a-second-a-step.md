# One typo cost a second for each later step of reports

**Found by** the model tester `clients3`.

**How it showed.** A file of 300 steps took five minutes. Reports further down were neither recorded nor blind meanwhile, and the gate passed a loop.

**Cause.** The new wait for an overtaken report began anew for each step.

**Fix.** It counts from when the step's switches began to lack a report.

**Test.** `steps_behind_one_gap_do_not_each_wait_for_it`, in fleet's `reported_steps.rs`.

**Cost.** On a switch that has been blind for a second, an overtaking step is refused at once, as in 0.7.0.
