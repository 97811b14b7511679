# The last round

It only fixes bugs, in four sessions. Each mended bug has a file in [bugs/](bugs), and the README lists the open ones.
All testers are models. Scripts are named by their tester's folder.

## Session 1 of 4 (2027-01-06 and 07)

Its first try was cut off before it handed in, and so doesn't count. The second went on from that work.

**Testers of the first try.** `ledger`, `routers` and `upkeep` tried 09f60b3, and reported 46 finds. Then `histories`, `steps`, `pages`, `fabric`, `spots`, `quorum` and `copies` tried the fixes,
and reported about 35 more, of which the fixes had made about 14.

**Testers of the second.** `tally` (the record against the promises), `operator2` (restores, upgrades, TLS) and `wires` (live routers) tried c05fe27, and reported 38 finds.
Then `pilot`, `sirens`, `vault`, `meter`, `audit2` and `cables` tried the new fixes, and reported about 40, of which those had made about 14.
[changed-tests.md](changed-tests.md) has second readers' rulings on changed tests, and [promises-settled.md](promises-settled.md) those on the documents.

**Rulings on scripts,** each by a tester who hadn't written the fix.

| script | ruling |
|---|---|
| `clients/deadline-is-multiplied` | No bug: each change has its own deadline |
| `gate/vouch-late-copy` | No bug as written: it sends two calls with no `attempt`. `record/vouch-comes-back` passes |
| `gate/atomic-torn`, `gate/atomic-recorded-twice` | They wait for 4 MB of answers, which no longer come. `whole_steps` in the command tests stands in |
| `feeds/fpm-never-settles` | It takes the starting `zebra` rule's verdict for the report. Made to wait for a firm one, it passes |

**Stored formats,** all added to what 09f60b3 wrote, whose folder and backup are in the tests (81253d8).

| format | commit |
|---|---|
| `Record::History`, and the history in a segment's first frame | 1c05031 |
| The shard map's verifiers that have left | c74e561 |
| `Timing::Gated`; `Timing::BeforeHistory` | 90fe7c0; 56cad62 |
| `Entry::Together`, `base.spent`, `base.chunks.N`, `gate.lacking`, `gate.orders.N`, `gate.submissions.N` | bbcd013, 25615f9 |
| `gate.owners.N` | 6afdde2 |
| Waivers 3 | 97a88fd |
| Optional fields of the register, the alarms and the outbox | a75c0b9 to 67a97c9 |
| Ledger 3, with `Entry::Shelve`, and ring pages by their own number | 8f5622f2 |
| `gate.lacking`, `gate.refused` and `gate.orders`, as they are now. `gate.submissions` is gone | d7972cc0, d41df0d9 |
| The file `log/restored`; the shard map's `running_at_us` | c0f4ea89; 78e05903 |
| More optional fields of the register, the alarms, the outbox and notices | 0dbeeac0 to 4c5feb7c |

The protocol is 7.

**What the fixes cost the wave.** `hopcheck bench larkspur --seconds 20 --seed 4101 --recheck 0`, in turn, on an idle machine of 32 cores. No answer was wrong.
The gate, timed waves and blind spots weren't measured.

| | 09f60b3 | abe30ec6 |
|---|---|---|
| p99, ms | 9.2, 7.1, 9.0 | 6.8, 8.1, 7.8 |
| Longest wait, ms | 46, 47, 39 | 32, 40, 56 |
| Load, s | 19.9, 18.2, 20.5 | 22.5, 18.8, 18.5 |
| The leader's cores | 2.04, 1.85, 1.83 | 1.99, 2.04, 2.03 |

## Session 2 of 4 (2027-01-07)

**Testers.** `notary` (the record against the promises), `caller` (clients and live routers) and `oncall` (the operator's tools) tried 73f5a3c6, and reported 29 finds.
Then `premise`, `warden`, `lineman`, `tempo`, `bells`, `clerk` and `sentry` tried the fixes, and reported 60, of which the fixes had made 27.
The records of `notary` and `clerk`, on three log nodes and five, showed no lost change. Their checker leaves out rewrites, plans, alerts and unsynced writes.

**Six commits were undone by accident** (64896f5d to 1bfee210), when a branch was squashed onto a newer main. Their tests went with them, so no test failed.
Two testers saw it in the diffs, and 0f369718 and f02660b0 put them back. Read a branch's diff against main before it lands.

**Stored formats,** all added to what 73f5a3c6 wrote. No folder of 73f5a3c6 is in the tests, but testers upgraded from it.

| format | commit |
|---|---|
| Premises: two operations, and a table of the ledger | c1df0237, c2f64cbb, 62c1c494 |
| Waivers 4 | e074b0b2 |
| `Timing::AfterGap`; `time.lead` 1 | 0b62b1b1 |
| Optional fields of the register, the alarms and the outbox | 883caac5 to 65b9bc21 |

The protocol is 8. Nothing was timed, but for one run in which premises doubled an audit of 3 million routes, from 0.7 s to 1.5 s.

## Session 3 of 4 (2027-01-07)

**Testers.** `scribe` (the record against the promises), `splicer` (connectors) and `keeper` (the operator's tools) tried 01cb2caa, and reported 37 finds.
Then `porter`, `horologe`, `turnstile`, `klaxon`, `rigger` and `registrar` tried d10f4520, and scripted 14, of which the fixes had made 5.
The records of `scribe` and `registrar`, on three log nodes and five, showed no lost change. They have no restores, where `keeper` and `porter` did lose some.

**The full CI passed on d10f4520, and wasn't run on the final commit.** Interruptions took the time.

**Stored formats,** all added to what 01cb2caa wrote. Folders of 73f5a3c6 and 01cb2caa are in the tests. The protocol is 9. Nothing was timed.

| format | commit |
|---|---|
| `time.lead` 2; `Timing::UntimedAfterGap`; `time.reading` 1 | 2afbc59f; b1765e90; 69bf1a0a |
| `gate.unreported`; `gate.held-lines`; the manifest's `has_tunnel_end` | ac4ce73b; dc3c9126; cc0b153a |
| Optional fields of the alarms and the outbox | 8afa6abc to 22bd5e5f |

## Session 4 of 4 (2027-01-08)

Its first try was cut off before it handed in, and so doesn't count. The second went on from that work. No session follows.

| testers | tried | finds | made by the fixes that they tried |
|---|---|---|---|
| `archivist` (the record), `assayer`, `steward` | 45ad0c0e | 15 | |
| `tabulator` (the record), `quartermaster`, `envoy`, `referee`, `joiner`, `herald` | c7895a2f | 30 | 9 |
| `marshal` | f5f367f1 | 7 | 5 |
| `glazier`, `bailiff` | bf4df189 | 14 | 7 |
| `proctor`, `bugler` | a7c18005 | 9 | 5 |
| `cooper` | f2343458 | 6 | 6 |
| `assessor` (the record), `sexton` | aa08ad1d, b153d959 | 7 | 3 |

**Every batch of fixes brought new bugs,** most in the gate beside blind switches, gated filters under an agent, and retired prefixes in paging. Three fixes were undone (609624e4, 8506b09a, b153d959), and a part of 2f760abe.

**Five runs of the Rust suite at once,** on f2343458 at a load average of up to 930, had [one failure](bugs/expected-stop-pages-past-retention.md), which is an open bug.
A run on 45ad0c0e at up to 1,100 had four: [one with a likely cause](bugs/long-request-finds-no-leader.md), and three of the agent's whose switch stayed blind, which aren't explained.

**Stored formats,** all added to what 45ad0c0e wrote. The release is 0.6.0, and its folder is in the tests.

| format | commit |
|---|---|
| Optional fields of the alarms; the outbox has all of a change's kept operations | ab07e8eb, 204e587a, 2f760abe, b3b6d405 |
| A second key for a report that clashed twice, in `gate.unreported` | d7348600 |
| Up to 8,192 lines in `gate.held-lines` | c09796c6 |

The protocol stays 9. The nodes have a new service, `lineage` (a58c7f5b), and the API an optional header, `hopcheck-lineage` (1a8591aa).

**What the round cost the wave,** by the method of session 1. No answer was wrong. The gate, timed waves and blind spots weren't measured.

| | 09f60b3 | aa08ad1d |
|---|---|---|
| p50, ms | 2.61, 2.67, 2.68 | 2.79, 2.80, 2.76 |
| p99, ms | 6.39, 6.33, 6.23 | 6.65, 6.42, 6.29 |
| Longest wait, ms | 27, 30, 32 | 44, 31, 42 |
| Load, s | 26.7, 17.7, 17.1 | 17.2, 17.8, 17.7 |
| The leader's cores | 1.63, 1.74, 1.72 | 1.96, 1.85, 1.82 |

## What is left

The README lists the open bugs, and [known-rows.md](known-rows.md) has the state of each that was known before the round.

**Open, with no expected failure**
- Slowness, and the rows that known-rows.md has as not tried.
- BPF that the agent can't see, parts of what no dump shows, and a node credential's false verdicts.
- [A brief fault that is missed after a change of leader](bugs/missed-after-failover.md), and [a suspicion that is withdrawn too soon](bugs/withdrawn-before-catch-up.md).
- [An agent's lag under one flapping route](bugs/flap-on-small-session.md), and a new call's refusal beside a gateway that has missed a restore.
- In paging: the slow end of an alert of 20,000 prefixes, what an earlier build excused for good, and a rollback that repeats its `expect`.
- Some "Left" lines in [bugs/](bugs).

**Not explained**
- [A starved run that never settled](bugs/settling-never-ended.md). Late pages and resolves under load. One run with a short retention and a flood that broke F5, F6, F13 and G14.
- `faults` twice gave no answer for 90 s on a busy machine, and connection resets once gave 12 s with no answers.
- Four of 12 seeds of a tester's random gated filters fail, and weren't reduced. Nor were the early trusts that another's random resends flag.
- After a failed `log members` and then a start with no disks, gateways once refused the real log.
