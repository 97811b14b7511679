# An agent confirmed an inverse before it had seen the change installed

**Found by** the model tester `connect6` (find 9).

**How it showed.** A change was installed and undone while its agent was paused. The agent woke, confirmed the inverse, and then reported the change's value. A later change was clear, the inverse landed, and they looped.

**Cause.** The inverse was compared with the router's tables from before the agent's backlog.

**Fix.** Where an inverse replaces a pending route or port state, it stays pending until the router is known up to the reading. If the undone value shows by then, that is the change's install, and takes no report.
Reporting it would overwrite the inverse, whose `wait` would then say that there is nothing to install. But the inverse of a change that was never clear isn't pending in the cluster, and then only a report keeps the record true. So a reading now lists the pending inverses.

**Left.** In cluster format 1 nothing lists them, so the install is reported. So is that of a filter, which the router names itself. The record is then right, but the rollback has to be gated anew.

**Tests.** `an_inverse_awaits_its_install_although_it_is_read_before_that_of_its_change_is_seen` and the next, in `agent/src/reporter/tests/pending.rs`.

**Cost.** `Reply::Rollbacks`, from format 2, and the field `rollbacks` of `ChangesResponse`.
