# A waiver silenced too little or too much of a root cause

- **Found by** a race in the test `more_waived_faults_than_are_followed…`, by reviews, and by the model tester `known` (`waived-wide-fault-pages`, `vrf-waiver-ignored`).
- **How it showed.** A fault that no verdict reported paged although a waiver held all of it, if it had over 32 prefixes, or the waiver named a VRF or a port.
  A waiver for the one listed part of a class that filters cut up silenced the other parts too.
- **Cause.** Waivers were held against the prefixes that an audit lists, which are a sample for people.
- **Fix.** `Engine::audit_beyond` leaves a cause's excused headers out, so it says exactly whether any is left. `faults/src/cover.rs` asks it only where the witness
  is excused and no excuse is for all headers.
- **Not taken.** One prefix that bounds a fault's destinations. It says nothing of VRFs, ports or several waivers, and the audit's counts pass over known deniers.
- **Tests.** `waivers::more_waived_faults…` waits for the wide fault between its two changes. `paging::in_small_tables_waivers…` and `in_large_tables…`.
  `compare/tests/excuses.rs` holds the audit against one with no shortcuts, on random networks.
- **Cost.** A second audit while such a fault stands: each round of the tracker in small tables, and after each audit by the shards in large ones. A new message.
