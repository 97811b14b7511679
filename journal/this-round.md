# This round

The round only fixes bugs, and has four sessions. All helpers and testers are models.
[finds/open.tsv](finds/open.tsv) lists the open bugs that have scripts, and CI runs them as expected failures. Delete a row when you mend its bug.

## Session 2 of 4 (2027-01-09): done. Session 3 is next

Mended: most of the pages, alerts after restores, sources' dating, Linux's hidden routes, more of installs and gaps, the console, three stalls, and the spread of panics.
Of the first session's nine regressions, eight are mended, and time3 1 in part.

| tester | build | finds | caused by this round's fixes | of those, still open |
|---|---|---|---|---|
| record4 | 7c3bbb71 | 3 | 1 | 0 |
| connect4 | 7c3bbb71 | 7 | 2 | 0 |
| operator4 | 7c3bbb71 | 6, of which one is record4's too | 3 | 0 |
| time5 | e8387fce | 9 | 7, and one made worse | 0 |
| pages5 | 48b0e821 | 10 | 6 | 6 |

pages5's finds came ten minutes before the freeze, and we tried no fix for them. We kept the redesign that caused them, since it mends over twenty wrong pages and silences in plainer use. pages5 1 is the closest call.

### What comes next

1. **pages5's ten finds,** 1 and 8 first. Then the eight seeds of 1,000 that the new judge rejects, and K19 to K39.
2. connect4 4 and 6, record4 3, the untimed resync from before a restore, `ROLLBACK_ON_ERROR` across NAT, K47, K49 and K50.
3. **Stalls:** K54 (seed 60207 still fails on starved cores, with over 160 leaders: try a back-off of elections), K55, the storm's gateway, `Gates::new` for blocklists, and many intents or DSCP marks.
4. **Not begun:** the 58 planted bugs, K18, K44, K53, K56 to K69, K83, K84, K89 and K90. No new attempt was made at K2's last case or the chosen disk.

### Checks that are owed

- **No tester has tried anything after 48b0e821:** panics, the rewritten `PortMask` and filter index (they are under every verdict), rewinds, the second batch of pages, alerts and restores, the second batch of installs, and the mends of time5's finds.
  The console and `leader/copies.rs` were only read. No mixed cluster has run the new JSON fields. The release build's abort on other panics was never triggered.
- **Altered tests with no second reader:** truth's `random.rs`, `unknown.rs` and `clocks.rs`, order's `sign_offs.rs`, the gateway's clock test, fleet's `installs/evidence.rs`, the tests that now pass `not_installed`,
  the script `returning-disk-pages-retired-prefix.py`, and fifteen lines of `released-format.txt`, whose types gained only defaulted or skipped fields.
  pages5 found the agent's `readings.rs` and `messages.rs` slightly looser, and two new exemptions in `paging/model.rs`: tighten those. `pile_up` and fleet's `play` are as the first session left them.
- **Never seen to fail:** K6's test (it passes on 7c3bbb71, so that fix is unproven); the fleet tests of `copies.rs`, record4 1, operator4 6 and clients3 6; those of `bulk.rs`, `mask.rs` and `sorted.rs`; the console's test of `unsure`; and the engine's random flush test.
  The two new reasons for `HopcheckUnchecked` have no test.
- **Open bugs with no expected failure:** K2, K6, K14, K32 to K35, K50, K54, K84, K89, the rests of time3 1 and 6 and of proxy3 5, and those known only by reading.
- **S7 is narrower than at 62fe8025.** A timed report that clashed keeps its switch stale for its own destinations, since S7 and `NoPhantom` conflict there.
- At a load of 500 to 1,000, twelve `cli` tests of 847c1bce failed, ten of them the agent's, and `searches::a_judged_change_shows…` hung after an early handover. We stopped that run, so their messages are lost.

### Formats

- **Only in format 2:** `TraceOf::NthLateFinding` (c68c1119), refusals by switch and `seq` (e8387fce), `Request::UndoOnTerms` and `InstallStage::Withheld` (d4e36acd), and alerts' label `cluster` (fa37568f).
- **Ledger values:** trailing fields of `time.gaps.N` (a507d84d), a debt with `seq` 0 (983e5299), `gate.overtaken`, `gate.retracted.*` and trailing parts of the installs' pages (d4e36acd), and the premise for a port `NAME (flush)` (48b0e821).
- **JSON:** new fields of the pages, sweeps and outbox (52c68d42, c3dc183c, fa37568f), and the proxy's `SWITCH.pipeline` (0b5ef33d, ceff7370).

### Lessons

- Hand-ins came late and large, so most missed the testers' builds. Fix the time of each build at the start.
- CI beside eight helpers took the load to 1,000, made a release build take 17 minutes, and showed little. Pause the helpers' tests for it.
- Two scripts lost their rows while they still failed. Run all scripts on the final release build.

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

### Cost

Full-size `bench larkspur --seconds 30 --seed 5101 --recheck 0`, old and new in turn. These are the worst second's p99, in ms. No answer was wrong. The 61.5 came in a run whose host was far busier.

| | 62fe8025 | 7ac1565a |
|---|---|---|
| plain | 13.0, 11.5, 12.2 | 12.2, 12.6, 61.5 |
| `--kill leader` | 183, 176, 173 | 187, 181, 183 |

### Checks that were owed at its end

- **No tester has tried:** engine 7 to 13 and audits 2 to 6; the fixes for gate2's, engine2's and disks2's finds, but for what clients3 met; operator1 3, 7 and 10; clients 17; imports 7 and 8;
  the back-pressure from slow gateways; and the six fixes that followed clients3, proxy3 and time3.
- **Tests never seen to fail.** Many tests were written with their fixes, and only the testers' scripts showed the bug on the old code. That goes for most of the second batch for installs, six for time, about ten for disks, and the proxy's unit cases for gNMI.
  The `pile_up` test in fleet's `gate_order.rs` passes without its fix. So the cause of one `OnlyTime` failure of the promise check is known only by reading.
- **Altered tests.** [time3](finds/time3/FINDS.md#second-reading-of-altered-tests) and [disks2](finds/disks2/FINDS.md) read them. The two that no ruling justified are strict again. Still to tighten: fleet's `play`, the gateway's clock test,
  two of truth's, the agent's installs test and `given_up.rs`. Nobody has read two late changes: the pool's test of order, which now splits its `expect` by source to force a search, and the spare port's test.
- **Open bugs with no expected failure:** K2, K6, K14, K54, K84, K89, the console's, those found only by reading, and the slowness of many intents or DSCP marks.
- `upgraded-drill-pages.py` needs a build of 0.6.0. `old-chosen-copy-loses-changes.py` and `slow-nodes-hide-backlog.py` can no longer set their scenes.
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
