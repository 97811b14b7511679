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

## What comes next

1. **Start with testers** on what nobody has tried: d7c32bd8, b582cfc0, 65b9bc21 and a7e18bf7 (alerts), aa99730c (gated steps under an agent), d606a58d and 61271c7b (next hops), and 99cdee07 (blind ACLs, resyncs).
2. **Wrong answers with a fix left to try,** each a `known_issue_…` test. Worst: an own address beside a rule for two ports; premises across shards; garbled reports that repeat; the rule for who claims a local prefix, where a fixed length can't tell a summary from a subnet (try: unless a declarer delivers it by a longer route);
   a backlog on slow nodes (give `time.lead` a sign); the alerts that end early; management ports; a blind switch's first tunnel.
3. **The ruling on row 2.36 isn't applied.** The contract demands a late finding for that loop, and the same reports fit an order without it. It stays a late finding with `unsure_cycle`.
4. **Open bugs with no expected failure yet:** a loop over a link that was removed within the clock error (`lasting.rs` lets a later edit wait for ever); intents in a class that is too complex; a too-complex dry run with only a filter left; an `expect` that aged out under 0.5.0;
   the unmodelled aggregate; a blind switch's new deliveries; alerts that wait in a storm; needless `unknown`s; slowness; a switch's own `expect`, and the other rights of credentials.
5. **Unexplained:** [a starved promise run that never settled](bugs/settling-never-ended.md); seed 2403 of `harmful_edits.rs`; `bench family --if-safe --incident bad-default` answering `held` on busy cores; 4 of 900 timed verdicts that were `unmodelled` where `check` said `unsafe`.
6. **After the last fix:** the record against every promise, all scripts and controls, five runs on busy cores, a version with its folder, and the wave's timing again.
