# This round

The round has four sessions. All helpers and testers are models.

## Session 1 of 4 (2027-01-08)

It closed most of 0.6.0's known losses and wrong answers, by design. There was no speed work. The protocol is 10.

| design | journal |
|---|---|
| Pages come from what is owed | [pages-from-what-is-owed](pages-from-what-is-owed.md), [samples-and-alerts](samples-and-alerts.md) |
| The cluster file names the log | [the-file-names-the-log](the-file-names-the-log.md), [access-by-role](access-by-role.md) |
| One measured time | [one-measured-time](one-measured-time.md) |
| The agent names nothing | [pending-values](pending-values.md), [agent-small-fixes](agent-small-fixes.md) |
| Lowered filters can't be edited | [lowered-filters](lowered-filters.md) |
| A blind switch may have any tables | [blind-switches](blind-switches.md) |
| One list of what a switch owes | [owed-reports](owed-reports.md) |
| Sizes, and the console | [limits-while-reading](limits-while-reading.md), [one-standing](one-standing.md) |

Each design was then tried by a tester who hadn't written it. Every one of them found something, and most of that is mended.

**The designs were meant to delete twice what they add, and didn't:** 682 files changed, 31331 insertions(+), 17557 deletions(-), with tests and docs.

**What it cost the wave.** `hopcheck bench larkspur --seconds 30 --seed 5101 --recheck 0`, at full size, in turn, on an idle machine of 32 cores. No answer was wrong.
Gated and timed waves, a sweep beside a wave, and a new leader's first reading of the filters weren't timed at full size.

| | 963d1b16 | bc1a476f |
|---|---|---|
| p99, ms | 6.61, 6.96, 6.53 | 6.28, 5.97, 6.10 |
| Longest wait, ms | 41, 34, 33 | 36, 29, 36 |
| Load, s | 18.2, 18.5, 17.0 | 17.0, 17.0, 18.3 |
| The leader's cores | 1.79, 1.81, 1.76 | 1.90, 1.92, 1.69 |

**Stored formats,** all added to what 963d1b16 wrote. No folder that has them is in the tests yet.

| format | commit |
|---|---|
| The claims `Lowered` and `Filter`; `Multipath`; a judgement's `detail` | ffadd6a8; 2a11ceb9; 0976d75e |
| `log_id`, a backup's file `cluster`, the values `drill` and `rolled-back`; `Condition::RolledBack` | 7dabdd4a, f969fe4b; 5005f61e |
| Certificates with `own_rules_only`, and `revoked.crl` | ce2926fd |
| `Timing::Lagging`; `time.level` | 7927bb1f; df69224f |
| `gate.owed`; `gate.held-lines.N`; `Reason::Pending`; `Ground::Step` | 1404738c; e25a6e92; 8efd4ed0; d03a8386 |
| The blobs `pages` and `swept`, and the copies `pages-N`. Optional fields of `pages` and the outbox | b71375d1, and up to the session's end |

**The shared scripts:** 211 of 219 pass on e3536d85, and the four new ones do. Of the rest, five were ruled wrong or outdated in the last round.
`revoked-admin-log-status` calls from the node's own machine, which L85's ruling allows. `watchers-use-up-leaders-files` missed its 15 s under load, as it did in the last round, and passed on the idle machine.
`drill-folder-takes-over` can't set its scene without `--drill`, and a copy with that flag passes.

### What comes next

**First, the wrong answers that are left,** since they go before speed work. [Known issues](../docs/known-issues.md) has each in plain words.

1. A rolled-back disk whose node missed the halt can overwrite current disks. It has no test.
2. Pages. Seed 3194 of `paging::networks` misses a page, unexplained. A lost prefix stays silent after a deny comes and goes. Seeds 529 and 535 of `paging::alerts` fail.
   Grouping findings into alerts (`pages/{listing,outage}.rs`) is the weakest part: it had four regressions that no random test caught, and the model has the sweep's own author. It wants an independent judge, and probably a simpler rule.
3. A known switch's gated change can be `unsafe` where it should be `unknown`, beside a blind switch (by reading). Plans' rounds beside blind switches have no random test.
4. Five ways in which most clocks being wrong misorders changes. The promise check also refuses an audit of an untimed change, which the manual allows.
5. The rests of R1, R57, L81 and L90. R50 waits for the work on installs. The shared recorder's G12 fails now and then, on 0.6.0 too, and nobody has looked into it.

**Then session 2:** about five on the engine, two on the path and the rate, and one on controllers. To carry over to the new engine:

- The claims `Lowered`, `Filter` and `Multipath`, and management ports by declared interfaces.
- `engine/src/blind`, which replaced `blind_senders.rs` and `blind_masks.rs`. `compare/tests/blind.rs` judges it.
- The rule for local prefixes, which `core/src/audit` lacks (`LocalPrefixes::overruling`, `Local::is_outdated_by`), and `audit_within_beyond`.
- The paging tests that the join's patch touches are gone or rewritten.

Installs can build on `gate/src/pending.rs`, and `gate/src/shuts.rs` can go once senders confirm.

**On working.** Nine builds at once took the load to 100 and more, so that a small change took four minutes to compile, and incremental caches nearly filled the disk. A hub file that was held for 20 minutes held up three others.
