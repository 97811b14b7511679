# Second reading of altered tests

By the model `reader8`, which wrote none of these tests or fixes. Everything is by reading: nothing was built or run.
The measure is step 5 of the round: a wrong test is replaced by one as strict. The first two tables cover 7c3bbb71 to 3423aee1. "Now" is eb882531.

## To do, most important first

1. Play the fleet's random and racing installs with a plain undo too (`is_not_installed: false`), and send one in the promise check's `undoing` scene.
2. In `proof/src/recheck.rs`, excuse a mark for a loop or U-turn only if the mark meets a second table, and not whenever any switch has one.
3. Run the rewritten `returning-disk-pages-retired-prefix.py` on 7c3bbb71. It must report the bug there.
4. Raise `Scenario::Stalls` from 12 seeds to 16.
5. Let `nor_that_the_nodes_came_back_fast` stall all sources too, as an expected failure if need be.
6. In `walk_audit`, accept a summary line only if it covers the audited step. Bound `gated_again` in `racing_controllers…`.

## The named tests

| test | ruling | why, or what it lets through |
|---|---|---|
| truth `random.rs` | Right, stricter | `by_clocks` is the old code, moved. The four unsure cycles must again have no silent miss in the clocks' order, at 500 µs, as time3 asked |
| truth `unknown.rs` | Right, stricter | With no loop it demands exactly four `safe`s. Before, any story without "loop" passed |
| truth `clocks.rs` | Right, as strict | The moved scene draws the same numbers in the same order, on the same 200 seeds. The rest is new. The new expected failure takes any panic that says "unchecked", which a phantom's story can too. The older test catches phantoms on those seeds |
| order `sign_offs.rs` | Right, as strict | The same bounds, read from the stored page's new list `silences` |
| `a_gateways_wrong_clock_causes_no_phantom` | Right, stricter | It adds skews of ±30 s to ±2 s, so a slow start no longer makes it pass idly. The assertions are the same |
| fleet `evidence.rs`, a change that lands after a report | Right, stricter | It was an expected failure. It now names the switch, after a failover. It doesn't look before the failover, but `a_new_leader_sees_that_a_report_overwrites…` looks under the leader that took the confirmation |
| fleet `evidence.rs`, a held line | Right, with another scene | It was an expected failure. The test now sends the `Withheld` renewals itself, so it proves only the leader's half. Python's `test_a_change_does_not_run_out…` covers the gateway and client. Format 1 still has the bug, which is a known issue |
| `not_installed` in Python's `test_a_deploy_follows…` | Right, as strict | The drain was never installed, so the flag is true, and the assertions are the same |
| `not_installed` in `late_copies.rs` | Right, as strict | The undo is rejected before the flag matters |
| `not_installed` in the promise check, and in `Leader::undo` | As strict for the old meaning. **The default is nearly untested** | Both always set the flag, and every fleet test undoes through `Leader::undo`. So none races a plain undo of a `clear` change, or takes one through a failover. `unsure_undos` could fail there unseen. One Python test checks that the inverse is pending. Still so now |
| `returning-disk-pages-retired-prefix.py` | The new scene is right, and the verdict's condition is the same. **Not shown to catch the bug** | Since 8fc02452 a recovery that gives up a majority waits, so the old scene was wrong. Now an empty log3 joins before the old disk returns. Nothing checks that this disk's pages were offered, so it could pass idly, and the journal has no run on an unfixed build. It has left `open.tsv`, so CI's guard is `a_copy_from_before_the_backup_brings_back_no_retired_prefix` |

## Other existing tests in that diff

| test | ruling | why, or what it lets through |
|---|---|---|
| sim `seeds.rs` (0240f12d) | Right in aim. **Four stories of `Stalls` are slightly looser** | An added story had redrawn the old seeds, and they are back. But each of the four runs 3 times, where 7c3bbb71 ran it 4 times. `Room` keeps 6 each, and the two moved stories gain |
| agent `readings.rs`, `messages.rs` | **Looser**, as pages5 ruled. Right now | Any number of undated reports passed. Now a merged report needs its two marks, and a prompt route must have none |
| agent `controllers.rs` | Slightly looser, accepted | It allows two more `seq`s, only if as many undated marks are in the history. A needless mark passes |
| agent `mod.rs`, proxy `blind.rs`, feeds `sonic.rs` | As strict | `blind.rs` waits only where the proxy doesn't enforce, as pages5 asked |
| `paging/model.rs` | As pages5 ruled | Stricter but for its two exemptions. Not ruled on again |
| gateway `steps.rs`, `tests.rs` | Right, as strict | The same number is demanded, now in the default format |
| `test_console_standing.py` | Reversed for one case, rightly | Doubt about who cleared a fault shows as "cleared" and "perhaps by". An incomplete list still gives "can't tell" |
| feeds `open_bugs.rs`, `reserves.rs` | Stricter | Three expected failures became passing tests, with the same cases |
| the oracle's `local.rs`, `cut.rs` | Changed with the product | It excuses more: links across VRFs and containers' bridges. Comparing engine and oracle can't catch a mistake in those rules. `unused.rs` has cases that must stay faults |
| `released-format.txt` | **The guard is bypassed** for fifteen types | The lines are meant to be the last release's, and were rewritten for more than a rename. The added fields have defaults or are skipped, and `Webhook.sent_ends` is now written. That is safe only in JSON, and this test no longer shows it |
| fleet `strain.rs`, `slow_steps.rs`, order `cluster_time.rs`, truth `endings.rs`, `service.rs`, `balancer.rs`, sim `lib.rs` | As strict or stricter | Moves and new types. The simulation also fails on a contained panic |

No other assertion was removed. The search covered removed and inserted lines in existing test files, and test modules in sources.

## "Tests and checks that were loosened"

The journal has no independent ruling on this table. It explains a few rows, in notes that name no second reader. `changed-tests.md` names none of these commits.

| commit | ruling | why, or what it lets through |
|---|---|---|
| b06126f4 | Right, with **one hole** | An audit must stand on its cut and in a true state. But any later line with `others > 0` counts as its ground, even one about other steps |
| b761564e | Right | An audit can't stand in for an alarm, and `NoneMissed` excuses nothing for `unchecked` |
| dcb2a54c | Right | The refusal needs a cut of its time that lacks the port. Why it began to show is still unexplained |
| fcfddb44 | Right | Such a line must stand on some cut, and a lie tests that. Its dates aren't checked |
| f141ed5d | **The workload changed after a failure** | The clients' clocks were outside the assumptions, but 0.6.0 missed nothing there, so the change hid a regression. That is a known issue, and truth now has a scene with a lag of 80 ms. I saw no run of the promise check with such clocks since |
| 6f6cb109 | The old bound was wrong. **The new one is looser** | One undo anywhere excuses any number of `gate_again`s. Only the floor on installs bounds them |
| 200 seeds to 104 | No ruling | No test in `clocks.rs` has 104 seeds. Several have 100 |
| 758a127b | **Hid a fault. Partly restored** | `nor_do_they_if_the_leader_hears_nothing_else` (02e43e94) has one trace of that case. The random test still stalls at most three of four sources beside untimed changes |
| 95f8e1bb | Hid a fault. Restored as an expected failure | `known_issue_nodes_that_reboot_slow…` |
| 4cbc1f35, c9263030 | Hid a fault. Right now | The test is about unread damage, and 0275b4d9 tests damage that a snapshot meets |
| 8aa2b221 | Right | It asks all nodes. The race has its own scenario, `hasty_removals` |
| dbe1fb7b | **Avoids a fault** | Every answer is still checked. `replay` giving up after 2 s is a known issue, and this test no longer meets it |
| 6d92c5f4, 7d7902d4, 08f54f27 | Right, as strict | Each waits for or keeps a precondition. The second demands that every alert has ended |
| e3536d85 | Slightly looser, accepted | "At least 1" is true. The agent may log its advice before its doubt is recorded. Two other tests got stricter |
| 0275b4d9 | Right | It follows the fix. Reads must be right or fail, the damage must stay flagged, and a snapshot must be refused |
| f0638a87 | Restored | `--faults 0` is gone |
| 134b12a2 | As strict in effect | A miss at the end of the wait counts as overdue, and still fails the run |
| 158edc2c | Restored | 96 seeds, the floor of 50, and no further seeds |
| 9b30b24d | Right | It passes over only prefixes that the filter can't match |
| 8ab32fac | **Looser than its reason** | One second table anywhere ends the recheck of filters' marks for all but `UNEVEN` and `LEAK`, everywhere. Its comment says that only a nearby one matters. A lost mark for a loop would pass |
| seeds 1574, 1784, 5067 | Accepted, from the journal's accounts | All three are still played. The first two rest on the assumption that an `expect` retires older losses, so the judge is only as strict as that |
| `unsure_cycle` | Mended | Such a finding is no longer shown, and four pinned seeds demand no phantom and no silent miss |

## "Promises that became weaker"

The journal has no independent ruling on this table as a whole. Entries such as `what-no-disk-can-show.md` argue some rows.
These rulings are from the present `docs/promises.md` and `docs/known-issues.md` alone. The code behind them wasn't read. By step 6, an avoidable row is an open bug.

| rows | ruling |
|---|---|
| T2, T3 (progress); S1; R4, U4; R10; D7, U6 | Accepted: the service has nothing to tell the cases apart by. The lost change under D7 is listed as a known issue |
| T2, T3 (clocks); T19 | Mended in part. A fast start gives `unchecked`, and an early date waits 250 ms. A slow start is still a wrong answer, with an expected failure |
| K1, K2; K1 (steps, `undo`, edits) | Mended for senders that wait and for `undo`. **Still weaker, and avoidable,** for an atomic step's lines and for senders that never wait |
| S5, S12; A14; F5, F6 (assumption); F4; A1 | **Still stated as assumptions, though avoidable at least in part** by an `unknown`, a page or a refusal. That section says that no system could do without them. Move the avoidable parts to the known issues |
| F5, F11 | Accepted where there is no evidence. **The limits of a day and of 1,024 withdrawals are still assumptions,** though the round's rulings call them bugs |
| A4, A5; A6, A8; P1, P3, P8; P11, P12 | Accepted for polls and delays that can't be seen. **Still avoidable:** checks of sources, the far port's 2 s, punts and meters, and `RECONCILE_AND_COMMIT` |
| B2, V5; F5, F6 (unmodelled); F2, F3; L2; B8, B11, L8 | Open bugs, and listed as such. The exception is the limit of 10,000 open faults, which I didn't find there |
| B10; T5; B12 | Still weaker, and stated. They are speed and measurement, which this round leaves |
| O2, O13; G1, G5; V20 | Accepted as costs: a refusal or an `unknown`, never a wrong answer |
| R5; U5 | No ruling: the documents don't settle them |
