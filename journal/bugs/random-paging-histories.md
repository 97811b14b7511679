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
| 2420, 3402, 3804, 5751, 6125 | An alert waited for the next cause of its outage only by what its own cause listed last. One that stays open for an expected loss lists just that | The destinations that the alert names count too |
| 2907 | A loss that took turns with a loop paged at once, although audits list it | An outage is carried on only if the switch that delivered it no longer does |
| 8156 | Of a cause's alerts, only one could wait for the next cause | Each can |

- **The first seven rows' fixes made no seed fail.** Seeds 1000 to 3999 were run in all four ways on 73f5a3c6 and after them. Each that failed after them had failed before, though 3379 now does at an earlier turn.
- **Following [whole sets through loops](stopped-loop-resolves-again.md) made the count worse.** Of seeds 7000 to 8499 and 20000 to 22999, 22 failed in some way on 01cb2caa and 25 after it. Three were mended, and six are new.
  Each of the six is a page that the model forbids, for an address that an unexpected change had cut off and that had not come back. None is a silence. The model has the translated address in the wrong rack, which
  accounts for two of them (22410, 22716) and six older ones. Putting that right shows [another bug](second-break-hides-the-first.md), so the model is as it was.
- **Three of the 25 are gaps**: 7202, 8110 and 8263, of the first row below. The other 22 are pages that the model forbids. The fixes for [wide `expect`s](blanket-expect-hides-stopped-loop.md) and [filters](search-misses-other-ports.md) changed none of the 4,500.
- **24 fail now.** The last session's fixes mended 21663, and made no seed fail in a new way.
- **Still open.** These causes were read from the histories, and no fix was tried. The first seed of each row has a `known_issue_…`.

| seeds | what happens |
|---|---|
| 2256, 1802, 2875, 3184, 7202 | An alert ends, and a destination that it didn't name waits out the `--after` of its new cause |
| 2215, 2925, 5354, 21927 | A page comes some seconds early, by the age of another header of its cause, or of a loss that had a break |
| 5074, 2029 | An expected loss pages after a flap. The cause that opens again seems to inherit only the excuse of a longer route that has gone |
| 2279, 21653, 22092, 22503 | An alert goes on for an expected loss that follows its mending, or its loop |

- **Tests.** Those seeds, in `tests/tracking/paging/mod.rs`.
- **Cost.** The register has a date for each listed prefix. An expected black hole has up to four probes.
