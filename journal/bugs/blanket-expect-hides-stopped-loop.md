# A blanket `expect` for a port, a group or a deleted filter hid a stopped loop

- **Found by** the model tester `klaxon`. A loop paged. Its switch shut a port, set a group or deleted a filter, with a wide `expect`. A null route stopped the loop, and all was resolved, with the prefix lost everywhere.
- **Cause.** Such operations don't show which headers they lose, so their `expect` spoke for every loop of the switch, for good.
- **Fix.** It speaks for a prefix that it names. For any other, the tables around the change must show that it lost the header (`alarms/later.rs`). If it did so by a dead end, a copy of the alarm waits for that to end.
- **Tests.** `tests/tracking/paging/stops.rs`.
- **Cost.** Two more fields in stored alarms, and a read of the tables around up to 16 such changes. If one of them stopped a part of a loop, and leaves the history before the rest ends, that part may page.
  A null route with no `expect` that replaces the expected dead end pages.
