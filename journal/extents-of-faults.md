# For which headers a fault stands

[Past the bounds of a sweep](past-the-bounds-of-a-sweep.md) left two wrong pages that were known only by reading. Both had one cause: an audit shows one header for each root cause,
so sweeps made do with sample headers and wider sets. `engine/src/audit/extents.rs` now gives the sets. The search finds a cause's classes, and a walk of each tells its headers apart.

| what was wrong | test, seen to fail | remedy |
|---|---|---|
| A new deny, or a host's new port, made packets count that had been denied all along | `paging::denies::packets_that_were_lost_and_denied_...` | The step is replayed, and only what its switch ceased to deliver counts |
| Beside an outage of over 32 prefixes, every new deny counted | `paging::denies::a_subnet_that_is_fenced_off_and_then_unrouted_...` | And only in classes that had a loss just then |
| An expected fault paged beside older ones that 400 filters picked | `paging::many::so_it_is_if_many_filters_...` | One audit and a walk of each older class replace up to 66,000 audits of halves |

The model's nine headers differ only in their destinations, which is why it saw none of these. No cost was measured at full size.

## An overlap for more classes than a sweep replays

A sweep replays 5,000 classes on four switches, and 16 at full size. An acceptance may return only when each class has lost its own unexpected findings, and a rack that is cut off on purpose has a million.
`paging::many::an_expected_fault_of_very_many_...` has 2,600 prefixes.

| option | outcome |
|---|---|
| Let one header speak for the others, as it does for an acceptance | On paper: mending only that header's prefix would silence the rest |
| Replay every class, at once or some in each sweep | On paper: it could take a day, and pages that no verdict shows wait for a sweep |
| Accept what lies outside the extents of unexpected causes | On paper: the mistake has the same root cause |
| Keep the mistake's inverse, and accept again once taking it back changes nothing | On paper: a second mistake behind the first is `safe`, and would be silenced |
| Judge all that has changed since the acceptance last held, as one step | Chosen (`sweep/lapses.rs`). It costs three reads of the tables, in each sweep in which no replayed header has the overlap |

**Wrong guess:** that this couldn't be closed without a walk of each class. A verdict is just such a comparison, in bulk.

For those classes the rule is thus that nothing stands which wasn't accepted. A finding that ends and comes back during the overlap pages only for its verdict's witness, as it does past the replays without one.

## What is left

Each of these errs towards a page.

- The history no longer reaches back to the mistake, although sweeps hold it while there is room, or a restore came between.
- The same prefixes have another newer fault of the same kind. [Two faults of one class](two-faults-of-one-class.md) later tested this and the last, and mended part of it.
- A class is too complex to tell apart: past 4,096 matches even with exceptions (see below), or after about 700 walks in one sweep at full size. That matters only if an older fault had just some of its headers.

## Too many matches, reproduced

`paging::bounds` has an expected fault and a deny during an outage, each beside filters by source port and by destination port. Both were silent with 120 filters and paged with 130.

**Wrong guess:** that 4,096 matches take thousands of filters. They are disjoint, so two fields multiply.

| option | outcome |
|---|---|
| Allow more matches | At 3,721 the first scene already takes 13 s on a busy machine, against 0.1 s past the bound. A third field multiplies again. The silent tests use 60 filters to save time |
| Walk every class | On paper: a minute for each 700 at full size, while pages that no verdict shows wait for the sweep |
| Let a walked class speak for the others, or accept a whole class | On paper: it silences an older fault that nobody expected |
| Store acceptances and denials as diagrams, and spread the walks over sweeps | Not built. It looks right, but needs a new stored format, and audits that take a diagram as an excuse |
| Excuse such a class in the search, and walk it in each audit | On paper: an audit walks 17 classes at full size. The rest would be `too_complex`, so their older faults wouldn't page |
| Let matches overlap, and keep the set or its complement, whichever takes fewer | Chosen (`engine/src/sets/except.rs`). The first scene needs one match with 130 exceptions in place of 4,356 |

**Wrong guess:** that the core would need diagrams. It already argues for a cube less some exceptions, and searches those by themselves. An excuse's exceptions just join that list. The stand-in takes them as permits above its delivery.

Up to 4,096, matches stay disjoint, since a sweep follows a header of each. A set with exceptions has one header in each class, as a plain match does. The stored sets gained the optional field `except`.

Forcing this form on all the scenes showed that a class's work ran out at 400 filters, since each try at widening a match built a difference. A test that stops at the first header outside the set does 2,000 within that limit.

Audits with such excuses agreed with the walk for seeds 0 to 9,999 of `compare/tests/excuses.rs`. No cost was measured at size. The bound on walks is still open, and has no test.
