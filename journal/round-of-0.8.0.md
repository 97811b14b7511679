# The round of 0.8.0

The round only fixes bugs, and has four sessions. All helpers and testers are models.
[finds/open.tsv](finds/open.tsv) lists the open bugs that have scripts, and CI runs them as expected failures. Delete a row when you mend its bug.

## Session 4 of 4 (2027-01-09): the last

It brought the third session's last fixes back, and set the version to 0.8.0. [The release check](release-check-0.8.0.md) has the costs.

| tester | build | finds | caused by this round's fixes | still open |
|---|---|---|---|---|
| record9 | 892fd6db | 1 | made worse | none |
| connect9 | 892fd6db | 14 | 2 | parts of 5, 10, 13 and 14 |
| operator9 | 892fd6db | 8 | 1 | 6 |
| fixes10 | d10447f5 | 4 | 4 | part of 1, and 3, whose fix we undid |
| fixes11 | f8f95de4 | 4 | 4 | 3, whose fix we undid |
| fixes12 | d8e96292 | 2 | 1 | both |
| record13 | c327f1b1 | 2 | 1, whose fix we undid | 2 |

None found lost data or a false `safe` of the engine. The shared scripts showed two more bugs of this round, of which [one is open](bugs/lagging-switch-raises-no-blind-spot.md). The simulation showed one older bug.
Also mended: all of the third session's open scripts but K55's and operator6 5, and the gate's blindness to reports that wait for their turn.

### What is left

[The known issues](../docs/known-issues.md) list every open bug. Take these first:

1. **Changes by hand whose real install does more than they say.** One tester found seven kinds in half an hour, so expect more. A change behind a pending opening can still loop, and we tried no fix.
2. **Pages.** The judge disagrees on 10 of 2,000 plain histories, and on 44 of 2,000 beside a firewalled rack. One of those silences, firewalled seed 1910, is new and untraced.
3. **Backlogs at full size.** A lost pod and `family` 71201 didn't end in 250 s, and nobody has profiled them. K55 stands.
4. **"Taken for granted"** in the known issues. Those were assumptions until a second reader ruled them avoidable. We tried no fix for most.

### Checks that were run

- **The simulation,** on 892fd6db: 300 seeds each of `log`, `rejoining`, `histories`, `restores`, `lost-disks`, `congestion`, `stalls` and `heirs`. [One failed](bugs/damage-after-first-vote-hides-history.md), and is mended.
- **The engine's soak,** with the stricter recheck: one round of every generator, on starved cores. It agreed on all 268,586 steps.
- **A real 0.7.0 cluster** was upgraded to 892fd6db under load, taken back, and raised, with faults and power cuts ([operator9](finds/operator9/FINDS.md)).
- **The independent record** held on 892fd6db, with three log nodes and five, and with power cuts ([record9](finds/record9/FINDS.md)).
- **It was repeated on c327f1b1,** which differs from the last commit by one fix that we took out ([record13](finds/record13/FINDS.md)). Nothing was lost, and the upgrade and the power soak passed.
  But 2 of its 20 runs failed, and weren't rerun. In one, a keyed retry from before the retained history had no `recorded`. We chose that, and the changelog has it, but promise G4 doesn't allow it.
  In the other, the checker's one look at `status` fell inside a shard's split, and found a replica missing.
- **Seed 60207 still fails.** It ran once, on c327f1b1 and four cores. No answer was wrong, and no change was left waiting. But an audit still waited long after the last fault, which breaks `OnlyTime`. We didn't trace it.
- **The shared scripts,** once more on c327f1b1, seven at a time: 424 of 439 passed. Of the 15 others, 13 are as in [the release check](release-check-0.8.0.md#the-shared-scripts).
  The storm took a verifier to 1,026 MiB, and `withdrawn-full-table-stalls` missed its 15 s. Both have passed alone on earlier builds, and weren't rerun.

### Checks that are owed

- No tester has read the mends for fixes10 4, record9 1 and fixes11.
- `elections` and `cluster` had no wide run, and no fresh reader had an hour on the engine's shortcuts.
- The paging model's shut rule is still a copy of the product's. The promise check sends no plain undo. The last changes to the fleet's tests of installs have had no second reader.
- **Never seen to fail:** about two dozen tests of the third session, and about ten of this one.
- **Open bugs with no expected failure:** K14, K50, K54, K84, the needless handover, the judge's failing seeds, most of "Taken for granted", and those known only by reading.
- `each_step_of_a_file_has_the_whole_deadline` failed again in CI on 0dd0814d, at a load of 500. It wants 2,000 steps in a row to take under 500 ms each. We left it as it is, and gave the next run a quiet machine.

### Formats

0.7.0 reads or passes over all of these.

- **Ledger values:** a fourth field of `time.gaps.N` (e7aaf54f), a third part of `gate.install-facts.N` (b26ed324), and the premise for a port `NAME (goes down with) OTHER` (8948b3d4).
- **New meanings in the pages' JSON:** a retirement of length 254 and a link that `shut` lists twice (c227a4df), and `is_unmodelled` on an unlisted sample (e6066d51).
- **Sent:** `"proxy": "write"` in the `meta` of a proxy's gated writes (b26ed324).

## Session 3 of 4 (2027-01-09)

It brought the second session's fixes back. [What had kept them out](bugs/first-backlog-leaves-loops-unchecked.md) was an older bug, which is still open, and a fault of the checker.
Also mended: two ways to lose changes, a false `safe` after a panic, K44, K53, most of the testers' finds on installs, pages and alerts, two causes of K54, and several stalls.

| tester | build | finds | new since 0.7.0 or the build before | still open |
|---|---|---|---|---|
| record6 | fdfba016 | 6 | 1 | 1, and 5 only gets an `unchecked` line |
| connect6 | fdfba016 | 9 | 3 | 3 and 7 in part |
| operator6 | fdfba016 | 8 | 5 | 5 in part |
| fixes7 | 0951916a | 7 | 4 | 1, 5, 6, 7 |
| pages7 | 0951916a | 11 | 4 | 4, 7, 9, 10, 11 |
| fixes8 | eb882531 | 6 | 3 | all but 3 |

None found lost data. We undid two fixes: the wait for a shrinking lag, and the mark for a gNMI switch's missed states.

### What came next

1. **Run first:** the simulation's wide seeds (`log`, `rejoining`, `histories`, `restores`, `lost-disks`, `congestion`), and seed 60207 on starved cores. Neither has met the back-off of elections together with the gate's fix.
2. **Wrong answers in `open.tsv`:** fixes8 1 and 2, fixes7 1, 5 and 6, then pages7's.
3. **No attempt yet** at record6 1, or at the gate's blindness to reports that wait for their turn. An untimed step could be dated after the reports that the leader has, at the cost of rewinds.
4. **Issue 59's release checks,** none of which has been done on this code: the independent record after the last fix, all of the shared scripts, a real upgrade, the installs and the version.
5. K55, the storm's senders, verifiers that replay the rewind window, K83, K90, K47, K49 and K50. Incidents haven't been run at full size.
6. **A stall of the candidate's third plain run** has now shown in all three sessions' benchmarks (61, 58 and 120 ms), and in none of 0.7.0's. Nobody has traced it.

### Checks that are owed

- **No tester has tried** the stalls' fixes (intents' ranges and `Gates::new` are under verdicts), the alerts', the last two batches of pages, the gate's reservation, or `Connection::listen`.
- **Second readers** are in [reader8](finds/reader8/FINDS.md), fixes7, pages7 and fixes8. Still to tighten: reader8's list, and `installs_take_no_seq…`, which fixes7 7 can fail on busy cores. The rewritten shut rule of `paging/model.rs` has had no reader.
  Reader8 also rules that several assumptions are avoidable, and so belong in the known issues. They haven't been moved.
- **Never seen to fail:** the four tests of overtaking reports, the six of alerts, about nine of pages, the agent's two of inverses, and those of `presence.rs` and slow readers. The testers' scripts showed most of those bugs.
- **Open bugs with no expected failure:** K14, K50, K54, K84, record6 5's loop, the gate's blindness to waiting reports, a gNMI switch's missed states, and those known only by reading.
- At a load of 800, CI on ac047041 failed three tests. The promise check broke `OnlyTime` in a storm of elections, before the back-off. An agent's test lost a neighbour entry, and is mended. `each_step_of_a_file_has_the_whole_deadline` is unchanged, and needs free cores.

### Formats

- **Only in format 2:** `Reply::Rollbacks` (d5644a38) and `Reply::RewrittenInto` (62018ee5).
- **Ledger values:** a trailing time in `gate.owed` (f509f5e7), `gate.undone-while-clear.N` (213c3ac9) and `gate.unchecked-inverses` (6dd3d254).
- **JSON fields of the pages:** `shut` (cf4f7b99), `has_lost_a_lapse` (934f64f4), `unexpected` (2500452a), `is_exact` (4a8fcc00) and `has_worked` (bc6d0a75).

### Cost

Full-size `bench larkspur --seconds 30 --seed 5101 --recheck 0`, old and new in turn. No answer was wrong or missing.

| | 62fe8025 | 386ca4c1 |
|---|---|---|
| plain, p99 in ms | 9.3, 8.2, 7.7 | 9.0, 8.9, 10.0 |
| plain, worst second | 13.4, 11.2, 10.8 | 13.9, 12.5, 120 |
| leader killed, p99 | 12.6, 12.2, 11.6 | 11.5, 13.5, 12.9 |
| leader killed, worst second | 198, 183, 174 | 180, 196, 201 |

The nodes take 5% more CPU, verifiers 3% more memory, and log nodes 6% more. After the kill, the largest log node takes 24% more.

### Lessons

- `nice` does nothing between sessions here, so CI needs the helpers to stop. Beside eight of them it took 42 minutes to reach its first failure.
- Run a new test of real processes a dozen times before it is merged. One that passed for its author failed 9 times in 12.

## Session 2 of 4 (2027-01-09): taken out at its end

This is as it stood then. `git show 3423aee1:journal/this-round.md` has the checks that it owed. Its formats:

- **Only in format 2:** `TraceOf::NthLateFinding` (c68c1119), refusals by switch and `seq` (e8387fce), `Request::UndoOnTerms` and `InstallStage::Withheld` (d4e36acd), and alerts' label `cluster` (fa37568f).
- **Ledger values:** trailing fields of `time.gaps.N` (a507d84d), a debt with `seq` 0 (983e5299), `gate.overtaken`, `gate.retracted.*` and trailing parts of the installs' pages (d4e36acd), and the premise for a port `NAME (flush)` (48b0e821).
- **JSON:** new fields of the pages, sweeps and outbox (52c68d42, c3dc183c, fa37568f), and the proxy's `SWITCH.pipeline` (0b5ef33d, ceff7370).

**None of this session's fixes was in main.** Main had the code of 7c3bbb71, the last that passed CI. The fixes are on the branch `session-2` (3423aee1), and in main's history: `git revert 40452a04` brings them back, with their journal and the testers' scripts.

They cover most of the pages, alerts after restores, sources' dating, Linux's hidden routes, installs, gaps, the console, three stalls and the spread of panics. Their authors closed 95 of the 97 open scripts. Nobody reran them all on the merged build.

### Why they were taken out

CI never ran to its end. One run of all the Rust tests on the merged code, side by side on very busy cores, had these failures:

1. **The promise check broke `NoneMissed` 17 times (timed faults with no alarm) and `Search` once.** The cause is unknown, and so is whether 7c3bbb71 does the same. It wasn't rerun. The first misses were loops of the ring's timed changes, 47 s into the run. For `Search`, one change had three `unchecked` notices in the history, and the recorded watches had only the last.
2. `backups_of_earlier_releases_are_restored_whole`: the fix for operator4 6 moved a blind spot's `since_us`. The branch undoes that fix, so the bug is open, its journal file is out of date, and `so_it_does_if_the_switch_was_blind_before` should now fail. Keep the restore's time apart instead.
3. `installs_take_no_seq…` met the new marks of a late reading. The branch allows for two, which needs a second reader.
4. The guard of formats met new defaulted or skipped fields. The branch updates its list, which needs a second reader and a run.

Python's tests passed, but for two whose ports clashed, and the open bugs' scripts, which weren't run. The upgrade check wasn't run. An earlier CI run at a load of 500 to 1,000 had twelve failures and a hang, and we stopped it before it printed why.

### Finds

| tester | build | finds | caused by this round's fixes |
|---|---|---|---|
| record4 | 7c3bbb71 | 3 | 1 |
| connect4 | 7c3bbb71 | 7 | 2 |
| operator4 | 7c3bbb71 | 6, one of them record4's too | 3 |
| time5 | the branch | 9 | 7, and one made worse |
| pages5 | the branch | 10, all open | 6 |

The first three testers' 15 bugs are open in main, and its known issues and expected failures don't list them yet. The worst: a false `safe` after verifiers are upgraded before log nodes, wrong `clear`s after a failover or a restore, and hidden Linux routes that pass the gate. They found no lost data.

### What comes next

1. Bring the fixes back, find the cause of failure 1, and settle the other three. Pass CI on a quiet machine before any new work.
2. Give testers all that came after 48b0e821, which none has tried. K6's test passes without its fix.
3. Mend pages5's finds. The branch's journal lists the rest, with the altered tests and those never seen to fail.

### What the branch costs

Full-size `bench larkspur --seconds 30 --seed 5101 --recheck 0`, old and new in turn. No answer was wrong or missing. The 57.8 is unexplained.

| p99 in ms | 62fe8025 | 44fcde42 |
|---|---|---|
| plain | 8.8, 8.4, 8.4 | 8.9, 8.3, 9.9 |
| plain, worst second | 11.8, 11.7, 13.2 | 13.3, 12.9, 57.8 |
| leader killed | 12.2, 11.7, 11.4 | 12.5, 13.1, 11.4 |
| leader killed, worst second | 186, 185, 184 | 181, 188, 172 |

Verifiers take 2 to 3% more memory, and after the kill the largest log node takes 11% more.

## Session 1 of 4 (2027-01-09)

Mended: lost changes, the engine's false `safe`s, wrong answers of shards, most of the gate's and installs' faults, the cluster's side of time, and most of the proxy's and imports'.
The changelog has the list. The version is 0.8.0-dev, since a leader knows a mixed cluster by its version strings.

| tester | build | finds | caused by this session's fixes | of those, still open |
|---|---|---|---|---|
| record1 | 0.7.0 | 13 | | |
| connect1 | 0.7.0 | 15 | | |
| operator1 | 0.7.0 | 10 | | |
| gate2 | fixes | 12 | 6 | 0 |
| engine2 | fixes | 2 | 1 | 0 |
| disks2 | fixes | 4 | 3 | 0 |
| clients3 | fixes | 10 | 5 | 3 |
| proxy3 | fixes | 10 | 6 | 2 |
| time3 | fixes | 10 | 5 | 4 |

The nine open ones came in the last minutes before the freeze, and we tried no fix for them. We kept the fixes that caused them, as we judge the old bugs to be worse: confirmed phantoms,
split steps, a wrong record that was trusted, and pages that a pending repair resolved. time3 1 and 2 are the closest calls. Undo those fixes if they can't be mended.

### What comes next

1. **The nine regressions:** clients3 1, 8 and 10; proxy3 3 and 6; time3 1, 2, 3 and 5. time3 2 breaks S7, and the exception that docs/blind-spots.md now states is no fix.
2. **Pages (issue 57).** Not begun. It needs a redesign, so start it at once. operator1's finds about restores, and clients3 5 to 7, belong to it.
3. **Sources' dating** (agent, proxy), the shut port that passes the gate, gate2 2, 5 and 6, and the rest of proxy3 and time3.
4. **Lost changes:** the last case of K2, and K6 for others' gRPC clients.
5. **Stalls:** K54's third cause (the reviewer's floor stands still, and retention now follows it), K55, blocklists, guarded ports and storms.
6. Not begun: the console, containing panics, the planted bugs, and most of K18 to K39 and K56 to K69.

### Checks that are owed

- **No tester has tried:** engine 7 to 13 and audits 2 to 6; the fixes for gate2's, engine2's and disks2's finds, but for what clients3 met; operator1 3, 7 and 10; clients 17; imports 7 and 8;
  the back-pressure from slow gateways; and the six fixes that followed clients3, proxy3 and time3.
- **Tests never seen to fail.** Many tests were written with their fixes, and only the testers' scripts showed the bug on the old code. That goes for most of the second batch for installs, six for time, about ten for disks, and the proxy's unit cases for gNMI.
  The `pile_up` test in fleet's `gate_order.rs` passes without its fix. So the cause of one `OnlyTime` failure of the promise check is known only by reading.
- **Altered tests.** [time3](finds/time3/FINDS.md#second-reading-of-altered-tests) and [disks2](finds/disks2/FINDS.md) read them. The two that no ruling justified are strict again. Still to tighten: fleet's `play`, the gateway's clock test,
  two of truth's, the agent's installs test and `given_up.rs`. Nobody has read two late changes: the pool's test of order, which now splits its `expect` by source to force a search, and the spare port's test.
- **Open bugs with no expected failure:** K2, K6, K14, K54, K84, K89, the console's, those found only by reading, and the slowness of many intents or DSCP marks.
- Issue 53's full-size `larkspur` with the leader killed wasn't run. `upgraded-drill-pages.py` needs a build of 0.6.0. `old-chosen-copy-loses-changes.py` and `slow-nodes-hide-backlog.py` can no longer set their scenes.
- `up` once never got ready after a failed load. The cause is unknown.

### Formats

0.7.0 reads or passes over all of these, but for those that wait for cluster format 2 (bc2404a3). disks2 upgraded a real 0.7.0 cluster, went back, and raised the format, on a build from the middle of the session.

- **Only in format 2:** `Reply::Awaited` (21960563), `Task::Given` (02e43e94), `Request::NarrowUndo` (a8c7871a), and a line's text as part of its identity (a8c7871a).
- **Ledger values:** `gate.install-facts.N` and `gate.rollbacks.N` (f78c6fd9), `gate.cures.N` (3fe2d787), claims in `gate.orders` (a8c7871a), `time.gaps.N` and `time.reached` (5421888b), `lost-branch` (130c49ae).
- **Files:** a second seal on segments, `log/damaged`, `log/setting-aside` and `log/given-up` (8fc02452); `log/has-donors` and `log/end` (1c0fd897); `time` (02e43e94); checksums in `revoked.json`, `outbox-N` and `pages-N` (e256b422).
- **Frames:** `Appendix`, and a drill's author (130c49ae).
- **JSON fields:** `repaid` and `retractions` (774461bb), `other_positions` (02e43e94).

### Lessons

- Fixes caused 26 of the 48 finds on fixed builds. Give each batch to a tester early enough to mend what comes back.
- Helpers ran only their own crates' tests, and broke five tests elsewhere. Run every test program side by side, with no stop at a failure: all but `cli` and Python's end in five minutes on a quiet machine.
- A full test run beside eight helpers took the load to 750, and starved their builds. Incremental caches fill the disk.
