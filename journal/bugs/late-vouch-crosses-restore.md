# A gateway gave an old vouch or edit to a restored log

- **Found by** the model tester `archivist` (`late-vouch-crosses-restore`).
- **It showed** when a copy of a call waited in a slow gateway through a restore. A vouch that had been answered elsewhere and withdrawn took effect again, and the gate passed a loop.
- **Cause.** Only calls with changes were ended when the log was replaced. The others were tried at whichever leader came next, whose log had forgotten their `attempt`.
- **Fix.** An edit, an undo, or a call that sets intents, waivers, trust or alerts stays with the log that the gateway followed when it began. At another's leader it ends with `FAILED_PRECONDITION` or 409.
- **Tried first:** 503. The model tester `quartermaster` showed that the commands then send it again at once, so that an `undo` took back the new log's change of that `seq` (`undo-command-crosses-restore`).
- **Cost.** Such a call fails, and its user must make it again.
- **Test.** `a_vouch_that_waits_in_a_gateway_is_not_given_to_a_restored_log`.
- **A copy that a paused gateway read only after it had heard of the new log** still got through (`quartermaster`: `paused-gateway-copy-crosses-restore`). A call now belongs to the log under which its connection
  was opened, even one that waited to be accepted (`gateway/src/bound_log.rs`; `nor_is_one_that_the_gateway_reads_only_afterwards`). Such connections are closed once their calls have ended, so each client reconnects once after a restore.
- **A waking gateway** could send a copy to the last leader's address before it saw that its link had ended. It now asks that node for its log first, which costs each such call one more link (`uplink/tests/requests.rs`).
- **A client that was still retrying when the restore ended,** as after its gateway had died, sent a copy that no gateway could tell from a new call. Responses now name their log in the header `hopcheck-lineage`,
  and both clients repeat it in every try, for one more round trip (`nor_is_one_that_its_client_sends_again_afterwards`, `test_an_edit_is_not_sent_again_to_a_restored_log`).
- **What stays the client's task.** A copy on a new connection and with no such header is a new call. So is one whose first try went to a gateway that had never had a leader.

## A gateway that had missed the restore

The model tester `proctor` found that the header got new calls refused, if the clients took it from such a gateway. They now take it from the best one, which can cost a second if one is silent
(`a_gateway_that_has_missed_a_restore_gets_no_new_call_refused`, and its twin in Python). `known_issue_nor_is_a_copy_that_names_no_log` shows what is left.
The model tester `assessor` showed that such a call is still refused if it begins while no gateway is ready. No fix was tried, and no test shows it.
