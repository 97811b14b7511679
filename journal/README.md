# The journal

Each file records one design decision: the problem, the options with their numbers, and the wrong guesses. An entry is true of its day, and this index says which still stand.
Where one ends with a section called **Reference**, that has internals and rare cases which [the manual](../README.md#manual) leaves out.

[bugs/](bugs) has a note on each mended bug, named by its symptom. [finds/](finds) has the model testers' reports and scripts, and [experiments/](../experiments) has the code of the designs that lost.

## The engine

- [published-verifiers](published-verifiers.md): how others group packets into classes, and what we took.
- [one-engine](one-engine.md): a standing proof and an exact search, for any network. [trials-before-the-join](trials-before-the-join.md) made it fast, and [the-join](the-join.md) put it into service.
- [slow-steps-by-cause](slow-steps-by-cause.md): stale marks, walks of the whole network, DSCP marking, tunnels and unmodelled rules.
- [load-and-cleared-changes](load-and-cleared-changes.md), [real-dumps-on-the-new-engine](real-dumps-on-the-new-engine.md): its costs.
- [audits-by-marks](audits-by-marks.md): an audit searches the proof's marks. Since then: [audits-on-a-bad-day](audits-on-a-bad-day.md), [diffs-of-many-changes](diffs-of-many-changes.md), [sweeps-on-snapshots](sweeps-on-snapshots.md).
- [broad-steps-beside-outages](broad-steps-beside-outages.md): summaries of marks, and classes that are cleared by precedent. [incidents-by-action](incidents-by-action.md) replaces precedents with arguments near the change, and marks a dead action once.
- [hangs-and-slowness](hangs-and-slowness.md): which known stalls are hangs, and memory under churn.
- [snapshots](snapshots.md): slow steps are checked on copy-on-write snapshots.
- [many-filters](many-filters.md): what made networks with many ACLs slow, and what still does.
- [ordinary-networks](ordinary-networks.md): racks with ACL templates, and marks that were no fault.
- [tunnels](tunnels.md), [rewrites-in-the-proof](rewrites-in-the-proof.md): what a rewrite means, and how it is checked.
- [intents](intents.md), [moved](moved.md): which classes an intent has to look at.
- [unmodelled-and-shards](unmodelled-and-shards.md), [sifting-for-unmodelled-rules](sifting-for-unmodelled-rules.md): doubts that don't depend on sharding.

**Superseded** by [one-engine](one-engine.md):

- The first engine: [class-structure](class-structure.md), [narrow-changes](narrow-changes.md), [broad-changes](broad-changes.md), [charts](charts.md), [standing-faults](standing-faults.md), [stalls](stalls.md), [unrelated-lists](unrelated-lists.md), [full-tables](full-tables.md), [overlays](overlays.md), [audits](audits.md), [memory](memory.md). Of [filter-lists](filter-lists.md), our own BDDs remain.
- A second, which was never released: [summaries](summaries.md), [rewrites-by-outcome](rewrites-by-outcome.md).

## The log and storage

- [single-log](single-log.md), [one-order](one-order.md): one Raft log for all switches.
- [log-segments](log-segments.md), [ledger-storage](ledger-storage.md): our own files, in place of a key-value store.
- [history-search](history-search.md): an index in each segment.
- [election-timers](election-timers.md), [log-outages](log-outages.md): quick failovers, and five log nodes.
- [old-disk](old-disk.md): a node asks its peers before it trusts its disk.
- [the-file-names-the-log](the-file-names-the-log.md), [restores](restores.md), [debts-through-a-restore](debts-through-a-restore.md): which log wins after a restore, what clients are told, and what goes on paging.
- [verdicts-are-stored-first](verdicts-are-stored-first.md): one more round of the log, so that no failover alters a verdict.
- [owed-verdicts](owed-verdicts.md): how clients, `watch` and the stored mark go on past a slow step, and what still waits for it.

## The cluster and its speed

- [leader-as-hub](leader-as-hub.md): the leader routes every change.
- [shard-map](shard-map.md): shards move by building new ones beside the old.
- [off-the-line](off-the-line.md): slow steps and questions run in a pool. [backlogs](backlogs.md): the rest wait as positions, and re-proofs leave the line.
- [cost-of-a-step](cost-of-a-step.md): standbys only apply answered steps, and changes beside a standing fault are cleared without a search.
- [second-judging](second-judging.md): idle verifiers judge a sample of safe steps again.
- [commit-path](commit-path.md), [leader-cost](leader-cost.md), [high-rates](high-rates.md): what a change costs the leader and the shards.
- [gateway-path](gateway-path.md), [gateways-in-rounds](gateways-in-rounds.md), [one-feed-for-watchers](one-feed-for-watchers.md): what it costs a gateway.
- [client-failover](client-failover.md): leaving a failed gateway.
- [restarts-under-up](restarts-under-up.md): `up` leaves a dead node down.
- [held-changes](held-changes.md), [limits-while-reading](limits-while-reading.md): back-pressure, and limits on input.

**Superseded** by [off-the-line](off-the-line.md): [slow-steps](slow-steps.md), [dealing](dealing.md), [question-lanes](question-lanes.md).

## The gate

- [gate](gate.md), [gate-by-conflicts](gate-by-conflicts.md), [gate-and-stalls](gate-and-stalls.md): how gated changes are scheduled.
- [installs](installs.md), [installs-on-evidence](installs-on-evidence.md): waiting until a change is clear to install.
- [keys-and-typos](keys-and-typos.md): retries, undo and typos.
- [planning](planning.md): safe orders.
- [blind-switches](blind-switches.md), [owed-reports](owed-reports.md), [silent-switches](silent-switches.md): what makes a blind spot, and what passes beside one.
- [pending-at-the-gate](pending-at-the-gate.md), [pending-values](pending-values.md): the gate beside an agent.
- [proxy](proxy.md): P4Runtime and gNMI.

## Time

- [time-order](time-order.md), [timed-backlogs](timed-backlogs.md): changes are put in time order before they are checked.
- [one-measured-time](one-measured-time.md), [time-that-does-not-step](time-that-does-not-step.md), [doubted-spans](doubted-spans.md), [sign-offs-in-an-outage](sign-offs-in-an-outage.md): one measured clock.
- [doubts-and-rewinds](doubts-and-rewinds.md), [no-silent-endings](no-silent-endings.md): suspicions, and how each ends.
- [spans](spans.md), [waiting-changes](waiting-changes.md): a step has an earliest and a latest time, and a wait alters neither.
- [stalls-on-the-path](stalls-on-the-path.md): no report waits for a walk, and no message costs a scan.
- [close-changes](close-changes.md), [crowds](crowds.md): every order that the clocks allow, and why no fault is missed.
- [rewind-costs](rewind-costs.md), [late-findings-on-time](late-findings-on-time.md), [timed-waves-on-the-new-engine](timed-waves-on-the-new-engine.md): keeping rewinds cheap.

**Superseded:** the guesses about wrong clocks in [time-order](time-order.md), by [one-measured-time](one-measured-time.md). Pausing rewinds on the replica's own thread, in [rewinds-in-slices](rewinds-in-slices.md), by [off-the-line](off-the-line.md).

## Faults and alerts

- [pages-from-what-is-owed](pages-from-what-is-owed.md), [samples-and-alerts](samples-and-alerts.md): what pages. [denies-and-overlaps](denies-and-overlaps.md), [past-the-bounds-of-a-sweep](past-the-bounds-of-a-sweep.md), [two-faults-of-one-class](two-faults-of-one-class.md) and [extents-of-faults](extents-of-faults.md) complete it.
- [alerts-follow-destinations](alerts-follow-destinations.md), [alert-delivery](alert-delivery.md): what one alert is, and how it is posted.
- [what-an-expect-excuses](what-an-expect-excuses.md), [a-header-is-owed-until-it-is-delivered](a-header-is-owed-until-it-is-delivered.md): a sweep's two inputs, by the engine's word. They replace what the entries above say of acceptances and debts.
- [when-a-lapse-ends](when-a-lapse-ends.md): why pages no longer depend on when sweeps ran, and excuses that take too many matches.
- [sweeps-without-budgets](sweeps-without-budgets.md): much work makes a sweep late, and never alters its answer.
- [restores-inherit-no-silence](restores-inherit-no-silence.md), which replaces [debts-through-a-restore](debts-through-a-restore.md), and [a-serial-for-each-alert](a-serial-for-each-alert.md).
- [severity-for-each-destination](severity-for-each-destination.md): warnings beside outages, losses behind denies, and shuts from before the upgrade.
- [starved-sweeps](starved-sweeps.md): sweeps on busy cores, and after failovers.
- [claims-under-unmodelled-routes](claims-under-unmodelled-routes.md): a needless page that was gone, and three missed ones beside it.
- [fault-tracking](fault-tracking.md): when a fault opened and cleared.
- [local-prefixes](local-prefixes.md): a healthy network is quiet.
- [one-standing](one-standing.md), [console-standing](console-standing.md): one colour for a change, in every view.

**Superseded** by [pages-from-what-is-owed](pages-from-what-is-owed.md): [paging](paging.md), which had replaced the survey in [fault-tracking](fault-tracking.md).

## Import and the agent

- [real-feeds](real-feeds.md), [agent-and-import](agent-and-import.md): one translation for every format.
- [reading-dumps-exactly](reading-dumps-exactly.md), [vendor-dumps](vendor-dumps.md), [rules-that-do-less-than-they-say](rules-that-do-less-than-they-say.md), [packets-that-no-question-names](packets-that-no-question-names.md): what isn't understood is unmodelled.
- [owners](owners.md): the intent that each imported subnet has built in.
- [changes-by-hand](changes-by-hand.md), [readers-of-devices](readers-of-devices.md), [stateful-rules](stateful-rules.md): what a change does beyond its words, and what is known to be harmless.
- [lowered-filters](lowered-filters.md): imported filters can't be edited.
- [one-step-between-dumps](one-step-between-dumps.md), [agent-small-fixes](agent-small-fixes.md): smaller decisions.

## Security

- [credentials](credentials.md), [revocations](revocations.md), [access-by-role](access-by-role.md): what a credential may do, and for how long.
- [other-vendors](other-vendors.md): what SuzieQ and Junos leave out, and what `import` does about it.
- [sign-on](sign-on.md): tokens and roles for people, and what a maintenance window holds back.

## Testing

- [from-scratch-checker](from-scratch-checker.md), [black-box-check](black-box-check.md): independent judges.
- [checking-the-proof](checking-the-proof.md), [exactness](exactness.md), [shortcuts-read](shortcuts-read.md): the random comparison, planted bugs, and which shortcuts have been read.
- [simulation](simulation.md), [promise-check](promise-check.md), [promises-under-slow-steps](promises-under-slow-steps.md), [release-check](release-check.md), [live-fabric](live-fabric.md): failures, simulated and real.
- [one-queue-of-tests](one-queue-of-tests.md): CI's checks run side by side.
- [workload-labels](workload-labels.md), [the-family](the-family.md): generated networks with known answers.

## Records

These decide nothing.

- Measurements: [where-the-time-goes](where-the-time-goes.md), [release-check-0.8.0](release-check-0.8.0.md), [measuring-0.7.0](measuring-0.7.0.md), [baseline](baseline.md), [command-timings](command-timings.md), [five-regions](five-regions.md), [thousand-machines](thousand-machines.md), [a-hundred-larkspurs](a-hundred-larkspurs.md).
- Reviews, all by models: [design-review](design-review.md), [changed-tests](changed-tests.md), [known-rows](known-rows.md), [rows-that-are-right](rows-that-are-right.md), [promises-settled](promises-settled.md).
- Damaged files: [damage](damage.md).
- Races in the process tests: [flaky-tests](flaky-tests.md).
- Rounds of work: [last-round](last-round.md), [round-of-0.7.0](round-of-0.7.0.md), [round-of-0.8.0](round-of-0.8.0.md), [this-round](this-round.md).
