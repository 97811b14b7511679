# A fault that one combination of rewrites meets was in no audit (K18)

**Found by** the model that mended [fault-in-a-large-graph](fault-in-a-large-graph.md).

**How it showed.** In a class with too many forms to walk, a filter discarded the packets that had had three fields set just so. The audit was incomplete, and listed nothing.

**Cause.** In a sample only the first rewritten packet at an ECMP set takes all its ways.

**Fix.** The audit takes a further sample for each of up to 64 filters that act on part of the class. In it, packets have a turn for each set of that filter's five fields that they meet, so it is at most 32 times as large.

**Test.** `nor_a_fault_that_only_one_combination_of_rewrites_meets` in `compare/tests/large_graphs.rs`, for all 64 combinations.

**Cost.** Those samples, within the audit's budget, and only for a class that is too complex.

**Left.** A fault that a packet meets only by missing or matching several filters. Let each switch of a row set one field to any of n values, and let filters deliver the packets in which two fields name vertices that a graph doesn't join.
A last filter that discards is then met just if that graph has a clique of as many vertices as there are fields, so no budget covers every case. `HopcheckUnchecked` fires, and the last test of `large_graphs.rs` is expected to fail.
Filters that match only a translated destination, verdicts and intents get no aimed samples. `agree` needs to know that no path arrives, which no sample shows.
