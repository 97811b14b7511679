# A page hid a dead node

**Found by** the model tester of the console.

**How it showed.** While a fault paged, the header named no dead node. Either hid a failing webhook.

**Cause.** The summary gave only the first trouble.

**Fix.** It gives them all.

**Test.** `test_a_dead_node_is_named_while_a_fault_pages`, in Chromium.

**Cost.** None.
