# The agent saw no filter of a root qdisc

**Found by** the model tester `connect9` ([find 3](../finds/connect9/FINDS.md)).

**How it showed.** A `tc` action under `htb` took a rack's packets, and `trace` stayed sure.

**Cause.** `tc filter show dev X root` lists nothing. We had assumed that it does.

**Fix.** The agent asks by the qdisc's handle, and for each of `htb`'s inner classes. Other qdiscs whose classes have filters are unmodelled anyway.

**Test.** Two more cases in `whatever_loses_the_pings_is_not_taken_to_deliver_them`. On 892fd6db it waits for good.

**Cost.** One more `tc` process for each `htb` qdisc, in each reading.
