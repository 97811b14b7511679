# After a power cut of all log nodes, late findings waited for minutes

**Found by** the model tester `record9` (1).

**How it showed.** The reboot left some 2,000 changes of an overlay `unchecked`. Their audit kept one verifier busy for minutes, and all rewinds waited behind it.

**Cause.** That audit goes on by halves until it has done so much work. The engine began its count afresh between an audit's search and its walk, so the search, which is nearly all of it, never counted.

**Fix.** It counts.

**Test.** `the_work_of_an_audit_counts_though_it_walks_no_class` in engine's `limits.rs`, seen to fail. In the tester's scene all late findings now ended within 30 s, on busy cores. That is still far from their second.

**Cost.** The bound is now reached, so among very many unchecked changes a root cause may be told of only one of them.
