# For which headers a fault stands

[Past the bounds of a sweep](past-the-bounds-of-a-sweep.md) left two wrong pages that were known only by reading. Both had one cause: an audit shows one header for each root cause,
so sweeps made do with sample headers and wider sets. `engine/src/audit/extents.rs` now gives the sets. The search finds a cause's classes, and a walk of each tells its headers apart.

| what was wrong | test, seen to fail | remedy |
|---|---|---|
| A new deny, or a host's new port, made packets count that had been denied all along | `paging::denies::packets_that_were_lost_and_denied_...` | The step is replayed, and only what its switch ceased to deliver counts |
| Beside an outage of over 32 prefixes, every new deny counted | `paging::denies::a_subnet_that_is_fenced_off_and_then_unrouted_...` | And only in classes that had a loss just then |
| An expected fault paged beside older ones that 400 filters picked | `paging::many::so_it_is_if_many_filters_...` | One audit and a walk of each older class replace up to 66,000 audits of halves |

The model's nine headers differ only in their destinations, which is why it saw none of these. No cost was measured at full size.

## What is left, and why

Each of these errs towards a page.

- **An overlap for more classes than a sweep replays** (`paging::many::known_issue_...`: 2,600 prefixes on four switches, and 16 classes at full size). The acceptance may return only when each class has lost
  its own unexpected findings. Those are known only from a walk of that class, on the tables before and after the mistake. A rack that is cut off on purpose has a million classes.
- **A class that is too complex to tell apart** counts whole: past 4,096 matches, or after about 700 walks in one sweep at full size. That matters only if the older fault had just some of its headers.

| option for the overlap | why it lost, on paper |
|---|---|
| Let one header speak for the others, as it does for an acceptance | Mending only that header's prefix would silence the rest: a missed page |
| Replay every class | A sweep could take a day, and pages that no verdict shows wait for it |
| Replay some more in each sweep | It needs the history for as long, and would never finish |
| Keep the mistake's inverse, and accept again once taking it back changes nothing | A second mistake behind the first is `safe`, and would be silenced |
| Judge the tables before the mistake against today's, as one step | The best lead. It needs the history back to the mistake, and can't see a fault that ended and came back |
