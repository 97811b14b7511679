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

## What comes next

1. **Start with testers** on what nobody has tried: 566d2357 and 4c5feb7c (alerts that stay up), b4c7eb9a and 36d9cd6a (resent lines), 409fe89c and a66b3fd2 (time across a failover), 259e76ef (garbled reports),
   bd220ece (the budget), 9203eab6 and 4b9c0b9e (the log's addresses), and 03cb3ed4 (next hops). Also clock jumps against retention, drills, retirements with a failover, and oversize gRPC requests.
2. **Wrong answers with a fix left to try.** Filters and groups that were worked out from routes, and management ports, need the engine. A fault in a class that is too complex should page, and a verdict near a limit should be
   stored before it is given. [Some random histories](bugs/random-paging-histories.md) page wrongly. An outage that a broad cause doesn't list needs a page. A gated filter should keep its id through a restart. `set_local` needs a list of addresses in each credential.
3. **The ruling on row 2.36 isn't applied.** The contract demands a late finding for that loop, and the same reports fit an order without it. It stays a late finding with `unsure_cycle`.
4. **Leads, by reading.** `Reviewer::poll` weighs before the recall is in. A kill inside `Folder::discard` may leave its disk full. `replay` may send a garbled line out of its switch's order. A keyless rerun of over 16,384 chained lines may be called undone.
5. **Open bugs with no expected failure yet:** what the agent misses; a blind switch's moved or first tunnel; reports past the first GiB; a garbled report's blind spot that an earlier report ends; a backlog with half the verifiers down;
   alerts that end for a limit, wait in a storm, or predate the history; needless `unknown`s; slowness; and the rights of credentials, but for `set_local`.
6. **Tests that still ask less:** 6.18, and parts of 6.4, 6.5, 6.7 and 6.15. The promise check's random load has none of its scenes' calls. On a starved machine six of its lies have nothing to alter, and its test then fails.
7. **After the last fix:** the record against every promise, all scripts and controls, five runs on busy cores, a version with its folder, and the wave's timing again.
