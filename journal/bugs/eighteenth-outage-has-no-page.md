# A root cause's eighteenth outage had no page

**Found by** the model tester `pages` (find 11).

**How it showed.** It joined an old alert, so Alertmanager told nobody.

**Cause.** A limit of 17 alerts for each root cause.

**Fix.** The limit holds only among alerts for one destination.

**Test.** `each_of_a_switchs_many_losses_pages` in `crates/faults/tests/tracking/paging/later.rs`.

**Cost.** One root cause can have as many alerts as it has separate outages, up to the 10,000 of all.
