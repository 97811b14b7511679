# The last round

It only fixes bugs, in four sessions. Each mended bug has a file in [bugs/](bugs), and the README lists the open ones.
All testers are models. Scripts are named by their tester's folder.

## Session 1 of 4 (2027-01-06)

**Testers.** `ledger`, `routers` and `upkeep` tried 09f60b3, and reported 46 finds. Then `histories`, `steps`, `pages`, `fabric`, `spots`, `quorum` and `copies` tried the fixes,
and reported about 35 more, of which the fixes had made about 14. [changed-tests.md](changed-tests.md) has a second reader's rulings on changed tests.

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

The protocol is 7. No fix's cost in speed has been measured at full size.

## What comes next

1. **Start with testers** on what nobody has tried: cf06210 (credentials), 25d1908 (agent), 90ba781 to 5be1bc3 (undo, keyed refusals), 67a97c9 (alerts), c8df7c8 (tunnels
   behind ECMP), the fix for a name that is used again, the console, and late findings with `expect`. Nobody has tested a restore under running gateways and agents since the fixes.
2. **The scripts in `python/tests/open_bugs.tsv`,** in its order. a19a137 made `restore-with-one-gone` and `growth-begun-then-restart`, and one unit test in `rejoin` expects the first.
   9a291a3 made `fast-leader-dates-untimed-ahead`, and 56cad62 `dead-source-keeps-fast-leader`. Those fixes stay, since these need a leader's clock that is seconds off,
   and the old bugs needed only a backlog, or two switches' clocks. [open-finds.md](open-finds.md) has the testers' causes.
3. **One budget for a step, an audit and the from-scratch checker** (rows 3.1, 3.8 to 3.10, 3.12). Only nested tunnels are bounded. It needs calibrating on a quiet machine.
   `Pace` can already break a step off.
4. **Keys and refusals on disk** ([design](bugs/key-forgotten.md)), and widening `hopcheck-promises` so that it fails on 09f60b3.
5. **Rows that nobody has taken:** 1.6, 2.29, 2.30, 2.33, 2.41, 2.42, 2.46, 3.5, 4.2, the rest of 7.4, and all of section 6 but 6.1 to 6.3 and 6.12. N26 to N39 of the promises.
   `until_settled` in the agent's lab avoids links that are settling, which a tester ruled to ask less than before.
6. **Open bugs with no expected failure yet:** the README's lines on lost changes by design, clocks and retention, switches that are trusted wrongly (but for the resync), what the agent misses,
   `undo` past retention, close changes, drills' webhooks, needless `unknown`s, the bound on work, speed, large verdicts, and narrow `set_local`s.
7. **After the last fix:** the record against every promise, all scripts and controls, five runs on busy cores, a version with its folder, and the wave's timing.

Two tests are fragile, though they pass: `steps_left_to_a_replica_are_judged…` fails its own precondition if a load logs one more entry, and the simulation's
`five_log_nodes_ride_out_a_restart…` once waited 650 ms against its 500 with one more read at a takeover.
