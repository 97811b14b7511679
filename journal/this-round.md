# This round

The round grows the system, and has four sessions. All helpers and testers are models.
[finds/open.tsv](finds/open.tsv) lists the open bugs that have scripts, and CI runs them as expected failures.

## Session 2 of 4 (2027-01-10): the last wrong answers, stalls, the engine, and operators

Until minute 87 six people closed the wrong answers and wrong pages. Others worked only on faults that stop the main job, on generators and on sign-on. So speed work had about 45 minutes, and **most targets are missed.**

| work | design | state |
|---|---|---|
| Wrong answers and pages | [waiting-changes](waiting-changes.md), [stateful-rules](stateful-rules.md), [changes-by-hand](changes-by-hand.md), [when-a-lapse-ends](when-a-lapse-ends.md), [sweeps-without-budgets](sweeps-without-budgets.md), [severity-for-each-destination](severity-for-each-destination.md) | None is known. Testers: [reopenings15](finds/reopenings15/FINDS.md), [pages15](finds/pages15/FINDS.md). The stateful rules had a second reading of their tests, and no tester |
| Owed verdicts | [owed-verdicts](owed-verdicts.md) | In every interface. [An independent record](finds/record15/FINDS.md) held in 11 runs |
| The backlog | [backlogs](backlogs.md) | Tiers, the trail and re-proofs off the line. Ports, `clear`, bulk steps and a leak's load are still on it |
| Ordinary networks | [ordinary-networks](ordinary-networks.md) | The eBGP region and the sites take 1.0 and 0.2 cores in the engine alone. Fibre cuts, `acl-tiers` and nodes as routers are left |
| Incidents | [incidents-by-action](incidents-by-action.md) | The descent and dead actions are in. No atlas |
| The quick walk | On the branch `s2-lapses` (18d061c0), with its journal file | 1 to 1.9 times, for an aim of 20. **Not merged:** nobody had read it, and its suites hadn't ended |
| The path | [stalls-on-the-path](stalls-on-the-path.md) | Timed: 77 ms at 50,000 a second. With a tenth gated: 292 ms. `--job day` exists, and didn't end in 170 s at full size |
| Owners | [owners](owners.md) | Part 1, at +23% where +10% was asked. No incidents or what-if |
| Sign-on, vendors, Helm | [sign-on](sign-on.md), [other-vendors](other-vendors.md) | All three parts. A full-size store would take 27 GiB for 8, and the chart and image never ran on their platforms |

### What comes next

1. **Read and soak the new shortcuts before adding any.** Three of them could give a false `safe`, and all three reached main. One was found by [reading](finds/shortcuts15/FINDS.md), and two by runs that their author hadn't made before handing in.
   Fourteen conditions of the descent have no failing case. Variations of the kept cases (`--around`) found what fresh seeds didn't.
2. **A lost pod still stops the main job** on some seeds: see the table. On one profile `Site::is_hidden` took 46%. Find out whether the descent or the guard on odd exits made it worse, since it had 1.5 to 2.7 s before them.
3. **Audits and sweeps** after a broad `expect` take minutes at a twentieth of full size, and no longer have a budget. No alert ends during a backlog. Both stand in the way of issue 70's 10 s and of the real day.
4. Diffs and traces on replicas, the rate, gray failures and sites are untouched. So are `leak` and the draws. The calm p50 is still 5 ms against 3.
5. Session 3 tests on real machines. Write its questions here first.
6. Decide on the quick walk: merge it, or move it to `experiments/`.

### The scoreboard

Full size, on a quiet 32-core machine, with 10 s of patience after the wave. Single runs on fresh seeds, checked against the labels and not from scratch. None was wrong. Over a third of an incident's labels are open.

| a81e34d8 | seed | p50, ms | p99, ms | unanswered, of about 285,000 |
|---|---|---|---|---|
| `pod` | 15102 | 24 | Endless | 39,663 |
| `plane` | 15103 | 105 | 4,931 | 5,584 |
| `reboots` | 15105 | 206 | 4,650 | 1,792 |
| `bad-default` | 15104 | 16 | 823 | 968 |
| `bad-acl` | 15106 | 17 | 787 | 772 |
| Calm `larkspur` | 15107 | 5.3 | 11.7 | 0 |

Each incident's own p99 was endless. On 97d9c272 the pod left 67% unanswered, the plane 75% and the bad default route 45%. Those weren't run again in turn.

| 5842200e | seed | p50, ms | p99, ms | unanswered |
|---|---|---|---|---|
| `mesh`, 14 s | 15201 | 5.0 | 12.2 | 0 |
| A fresh draw, 10 s | 15202 | Stopped after 80 s, unchecked | | |
| A fresh draw | 15203 | 2,535 | Endless | 25,905 |
| A fresh draw | 15204 | 6.9 | 45 | 0 |
| A fresh draw | 15205 | Endless | Endless | 148,456 |

So three draws of four miss the target by far. Nobody has looked at why, and that comes first for the engine.

### What the last runs found

- **A missed page, mended.** A suspected finding waits while a switch on its path may be blind, and the leader lists blind switches only while something waits. A list released the finding, and so ended the lists.
  If the next look came a round later, it had no list, and made the finding wait anew, for ever. It took a look of over 100 ms, since the pause after one is twice as long. The lists now go on until that look.
  `too_complex::and_it_pages` showed it: six copies on eight cores all stuck before, and all pass now. No test shows it on idle cores. Our first guess, that a sweep ended the alert before it was sent, was wrong.
- **A restore vouched for a timed verdict that was still owed** in its backup. It now stops before such a step.
- **The soak stopped once in 6.4 million steps,** on seed 37034698600028 with `--chains --local`. Its intent is about a source that routers drop as forged, and engine and checker both say `unknown`, as they should.
  `hopcheck-compare` takes any such doubt for a failure, and expects the intent in its audit. It is unchanged: teach it the rule, and have a second reader check that.

### Checks that are owed

- Session 1's list below still stands, but for the altered paging tests and the judge's leniency after `HopcheckUnchecked`.
- Nobody has read the lead's altered tests of the console's searches, which now expect an owed verdict, or those that owners altered.
- Someone must try every call under every role. Owners have met no live FRR fabric, and no timed reports.
- The gate's rules for networks of over 500 switches have no test. Most tests of new features weren't seen to fail.
- The older scripts weren't run on the last build. Of class 3, the leak's still fails.
- A default exit by hand in another VRF counts for a stateful router only from the next import or report. We hold that to be under the assumption about ways beyond edge ports.

### Formats

- **Last variants:** `Claim::Volatile` and `Unshut` (1cf8d88d), `Bypass` (84862ca9) and `Outside` (c7792e0c); `Reason::Owed` (acbb1a6e); `Purpose::Maintenance` and `Access::OnCall` (718f206f); `Op::SetOwned` and `DeleteOwned`, `Table::Owned` and `Must::Uplinks` (44838feb).
- **The ledger:** the manifest's last field `owed`, and a notice's `settled` (a66d8f16).
- **JSON:** an excuse's `only` (e07fa131), and the debts' `has_shuts` and the origin `Denied` (51c10686).

### Lessons

- Session 1's last commit passed CI here and failed it later, on a real race: the proxy didn't gate an atomic batch again after a new VRF. It showed once in about 100 runs on starved cores.
- One benchmark machine for eight people meant that three never got it. Hand out turns.
- Beside eight helpers CI takes half an hour. It still found a phantom that a fix had brought.

## Session 1 of 4 (2027-01-10): the known losses and wrong answers

Eight packages and the console were mended, and each package had a fresh tester. The table's last column was closed in session 2, but for gating again and seed 60207, which are slowness.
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
