# `bench` passed three sorts of wrong answer

- **Found by** the models who read the tests that had been weakened.
- **A wavering gate** passed from the first incident on, since the cut of the first verdict was thrown away. `replay` now hands that verdict over, and it is held against the label on its own cut.
  Where the kinds differ, some are also decided again from scratch. Test: `the_gate_may_turn_a_safe_change_down_only_on_a_cut_inside_an_upset`.
- **A result that should be `unknown`** passed, since the from-scratch checker ignores unmodelled rules. Drawn verdicts near a rule are now tried with sample packets, and their witnesses held against the rules.
  The tests are in `bench/unmodelled.rs`. Eight small waves with such rules had no wrong answer.
- **An overdue finding** passed from an outage's start until the end of the run. The excuse now ends when the outage's backlog has been dealt with. Test: `a_finding_is_due_again_once_an_outage_and_its_backlog_are_over`.
- **Cost.** None to the service. `bench` checks more after a run, which wasn't timed.
- **Left:** a rule that lies only upstream of a change isn't tried. The second opinion still stops at its limit, and says so. The published figures were made without one.
