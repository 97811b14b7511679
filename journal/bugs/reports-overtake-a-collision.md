# Reports were recorded past one that had collided with a gated change

- **Found by** a model tester, and listed as open.
- **It showed** as a cut that the router never had: the first report of a burst was refused for the controller's `seq`, and the next was recorded without it.
- **Cause.** Until an agent had seen a controller, it sent its reports without waiting for any.
- **Fix.** After a quiet time, the other reports wait until the first is recorded, or a question to the log has found its `seq` free.
- **Test.** `no_report_overtakes_the_first_whose_seq_a_controller_may_have_taken` and `a_burst_goes_on_once_its_first_seq_is_found_free`, in the reporter's.
- **A second reader's find in the fix** (a model). It waited only for the record, and held back the switch's progress meanwhile. A report is placed once all others' progress has passed it, so
  all switches' reports would have taken turns, a round trip each. Progress now goes on (`progress_goes_on_while_a_report_is_under_way`), and the question waits for no other switch.
- **Cost.** One question to the log, and its round trip, for the second report of a burst.
- **Left.** A controller whose first change comes in the midst of a burst, or after that question (`known_issue_no_report_overtakes…`). Only the cluster could refuse what follows a refusal, and the contract has it judge later lines. The refusal makes the switch blind until its resync.
  Reading the record before each burst would end that too, but would put a second call into every quiet switch's latency, and would leave the rest of the burst open.
- **Tried and undone.** Sending one report at a time closes it. But each waits for the other switches' progress: with four agents, the alarm behind a burst of 1,000 routes took 4.1 s instead of 0.1 s (one run each, debug builds, a busy machine).
  At that rate 15,000 routes outlast the window of rewinds, and the switch is blind throughout, which is worse than the bug.
