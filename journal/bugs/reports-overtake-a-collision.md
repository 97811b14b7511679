# Reports were recorded past one that had collided with a gated change

- **Found by** a model tester, and listed as open.
- **It showed** as a cut that the router never had: the first report of a burst was refused for the controller's `seq`, and the next was recorded without it.
- **Cause.** Until an agent had seen a controller, it sent its reports without waiting for any.
- **Fix.** After a quiet time, the other reports wait until the first is recorded.
- **Test.** `no_report_overtakes_the_first_whose_seq_a_controller_may_have_taken` in the reporter's.
- **Cost.** One round trip for the second report of a burst.
- **Left.** A controller whose first change comes in the midst of a burst, or is the very first report of one. The refusal makes the switch blind until its resync.
  Reading the record before each burst would end that too, but would put a second call into every quiet switch's latency.
