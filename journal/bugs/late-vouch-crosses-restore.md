# A gateway gave an old vouch or edit to a restored log

- **Found by** the model tester `archivist` (`late-vouch-crosses-restore`).
- **It showed** when a copy of a call waited in a slow gateway through a restore. A vouch that had been answered elsewhere and withdrawn took effect again, and the gate passed a loop.
- **Cause.** Only calls with changes were ended when the log was replaced. The others were tried at whichever leader came next, whose log had forgotten their `attempt`.
- **Fix.** An edit, an undo, or a call that sets intents, waivers, trust or alerts stays with the log that the gateway followed when it began. At another's leader it ends with `FAILED_PRECONDITION` or 409.
- **Tried first:** 503. The model tester `quartermaster` showed that the commands then send it again at once, so that an `undo` took back the new log's change of that `seq` (`undo-command-crosses-restore`).
- **Cost.** Such a call fails, and its user must make it again.
- **Test.** `a_vouch_that_waits_in_a_gateway_is_not_given_to_a_restored_log`.
- **Left.** A copy that the gateway reads only after it has heard of the new log is the same as a new call. The leader doesn't check the log either, so a copy could slip through to the last leader's
  address in the moment before a waking gateway sees that its link has ended. Neither has been seen. A command that is still retrying when the restore ends, as after its gateway has died, sends such a copy. No test shows these.
