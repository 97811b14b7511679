# This round

The round grows the system, and has four sessions. All helpers and testers are models.
[finds/open.tsv](finds/open.tsv) lists the open bugs that have scripts, and CI runs them as expected failures.

## Session 1 of 4 (2027-01-10): the known losses and wrong answers

Eight packages and the console were mended, and each package had a fresh tester. **The work isn't finished:** [the known issues](../docs/known-issues.md) still list wrong answers and missed pages that have a possible fix.
No speed work was done. [Where the time goes](where-the-time-goes.md) has the first table.

| package | design | tester | mended from the tester's finds | left open |
|---|---|---|---|---|
| Changes by hand | [changes-by-hand](changes-by-hand.md) | [hand14](finds/hand14/FINDS.md) | 4 | 3, about reopened ports and plans |
| Installs | [installs-on-evidence](installs-on-evidence.md) | [installs14](finds/installs14/FINDS.md) | 0 | 0.8.0's `--propose` against this release; more gating again |
| What is expected, and owed | [what-an-expect-excuses](what-an-expect-excuses.md), [a-header-is-owed…](a-header-is-owed-until-it-is-delivered.md) | [pages14](finds/pages14/FINDS.md) | 1 | 12 seeds of the judge, 9 of them silent |
| Time | [spans](spans.md) | [time14](finds/time14/FINDS.md) | 1 | 2 ways to date an untimed change late; a new slow rewind |
| Restores | [restores-inherit-no-silence](restores-inherit-no-silence.md), [a-serial-for-each-alert](a-serial-for-each-alert.md) | [restores14](finds/restores14/FINDS.md) | 2 | 1 |
| Readers of devices | [readers-of-devices](readers-of-devices.md) | [readers14](finds/readers14/FINDS.md) | 4 | Stateful rules beside asymmetric routes |
| The log | [verdicts-are-stored-first](verdicts-are-stored-first.md) | [record14](finds/record14/FINDS.md) | 0 | Seed 60207 |
| The console | [console-standing](console-standing.md) | None | | |

### What comes next

1. **Close the rest of the known issues' wrong answers and missed pages,** with three or four people. In order: the two late dates of untimed changes, the warning that stays one, the six silent seeds, stateful rules, and reopened ports.
   "Queue the destinations past a sweep's budget, and never guess" wasn't built.
2. **The slow rewind of held untimed changes** is a regression. One profile points to `Planner::ask_late`.
3. **The others begin on stalls, the engine and the path.** Nothing was run on the incidents, `mesh` or the draws with this code, and the new sweeps are unmeasured at full size.
4. For the path: storing verdicts first is the likely cost below, and wasn't timed by itself (52101d9e against 17fdd826). `InstallTable::deny_from` still scans. `is_rewritten_into` now reads all rules for each batch.
   A restored log lists its blind switches in every round of the pages, for good.

### Cost

Full-size `bench larkspur --recheck 0` on seeds 8201 to 8203, old and new in turn, on a quiet 32-core machine. No answer was wrong or missing. a6c34d2f lacks the testers' fixes.

| ms | 97d9c272 | a6c34d2f |
|---|---|---|
| plain, 20 s: p50 | 3.0, 3.3, 3.0 | 4.5, 4.7, 4.6 |
| plain: p99 | 9.0, 10.2, 9.7 | 10.3, 12.5, 11.3 |
| gated, 8 s: p99 | 38, 184, 59 | 64, 143, 92 |
| timed, 12 s: p99 | 65, 61, 62 | 66, 66, 66 |

The aim was less code, and we missed it: the crates' `src` folders, with their inline tests, grew by about 5,000 lines. `proxy` gained 1,086, `engine` 885, `model` 881 and `feeds` 782, and `faults` lost 331.

### Checks that were run, on e6797dc4

After it came only documents, one test, and the rule for a link's subnet on switches with no interfaces.

- **The independent record** held in all 16 runs, with three log nodes and five, power cuts and the upgrade from 0.8.0. So did the promise check, on seeds 140716 and 140717.
- The eleven new scripts for gNMI and Linux pass.
- **CI failed four tests.** Three showed that the from-scratch checker lacked the new rule for a link's subnet, and are mended. The fourth failed once, since a lost rack's first page named the router's own address.
  The manual allows that, so we altered the test, and a second reader asked for one more assertion, which it has.
- Seed 60207 still breaks `OnlyTime` on starved cores (on c39db74c).

### Checks that are owed

- **Older scripts whose scenes the rulings changed** have no stricter twins yet: those that resync with no `time_us` after a restore, and `old-disk-overwrites-unnoted-commit`, which needs one more sync.
- No tester has tried the testers' fixes, or the console. The engine's soak wasn't run, though `engine`, `model` and `oracle` changed.
- Testers found several tests loosened, and made them strict again. Nobody has read the altered tests in `paging/firewalls.rs`, `paging/alerts.rs`, `alerts/tests.rs`, fleet's `gaps.rs`, or the gate's and the agent's unit tests.
  `bcheck.py` now accepts more than it should: it must also demand a forwarding filter and a witness. The paging judge allows needless pages after `HopcheckUnchecked`, with no ruling, and its blocklist mix leaves out seed 0, which has an expected failure.
- Dozens of new tests were never seen to fail.
- The iptables test is two probes from its limit of a third unknown, and `racing_controllers…` is near its floor of installs.
- One early run of seed 60207 broke `Lives`, and it didn't recur. Nobody examined it.

### Formats

Cluster format 3 needs a full stop. The guard in `net/tests/formats.rs` compares nothing until the release is recorded, so alter no stored type in place.

- **Last variants:** a change's span (717f1338), its origin and `will_confirm` (65afd333); `Timing::Held` and `Within` (717f1338); `Setback::ToBeUndone` (65afd333); `Claim::Dumped`, `Carried` and `Daemon`, and `Subject::InVrf` (2d635dd0).
- **Ledger values:** `gate.install-states.*` and `gate.ended-installs` (65afd333); `retirements` (ea54ac4e).
- **JSON:** the pages' `inheritance` and the outbox's `serials` (ea54ac4e); excuses, and new fields of debts and samples (227b71a7).
- **Files:** `log/set-aside/*.overwritten` (36a24b41).

### Lessons

- Building is the bound: all targets take 84 minutes of CPU, and eight worktrees kept the load between 100 and 300. Both early runs of CI were stopped for that, so the first whole one came at minute 137, and not by minute 90.
- Stopping the second, the lead sent a late `SIGKILL` to a list of process ids that was seconds old. Two helpers lost processes at that moment, so ids had probably been used again. Signal a process group instead.
- A benchmark that blocks the lead also blocks the merges. A helper waited ten minutes for an answer.
