# Some random histories page wrongly (partly open)

- **Found by** a model developer who ran the random test of paging past its 60 seeds.
- **It showed** as a time with no alert (seeds 550 and 873), or a page that the test's model forbids (574, 629, 805, 1079 and 1193). The model was right each time.

| seed | cause | fix |
|---|---|---|
| 550 | A cause had one date, that of its witness. It began anew when a waiver's end brought another witness | Each listed prefix has its date (`ages.rs`) |
| 873 | It also began anew when its destination left the audit's list, which is only a sample. And a new leader let unread verdicts wait all over again | The destination is looked at. The register dates those verdicts |
| 574 | A cause that seemed to clear got its first opening back, and dated a younger witness by that | It gets its earlier age back too |
| 1193 | A dead end of a link's address, which pages no one, lent its age to a young loss | A dead end's age speaks for its own header alone |
| 629, 1079 | In large tables an expected verdict's witness was a link's address, which has no root cause. So the cause never got the `expect` | More addresses of the prefix are tried |
| 805 | An expected loss was traced back from one entry, to a change that only led that entry to it | If another entry had it before, the trace goes on from all |
| 1371 | The fix for 550 let a header that had just joined a prefix take that one's date | An earlier answer that left nothing shows it to be new |
| 3198 | It seems that a step came between a round and its retrial, which then found nothing | An alarm that has fired tries its own routes before it ends |

- **Still open.** About one seed in 190 still fails, of some 3,700 fresh ones in all four ways. In one sort an alert ends while its kind stands (1802, 2256, 2420, 2875, 3184, 3402, 3804, 5751).
  In 2256 a later change has taken the outage over, and waits out its own `--after`. In the other sort something pages that the model doesn't allow (2029, 2215, 2279, 2907, 2925, 3379, 3409, 5074, 5354, 5564, 5958).
  In 2907 a loss that has come back pages under its first change, at once. 6125 fails too. No other cause was sought, and none of these was run on the code from before the fixes. `known_issue_…` has 2256 and 2907.
- **Tests.** Those seeds, in `tests/tracking/paging/mod.rs`.
- **Cost.** The register has a date for each listed prefix. An expected black hole has up to four probes.
