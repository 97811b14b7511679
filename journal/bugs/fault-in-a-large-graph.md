# A fault in a class that was too complex paged nobody

- **Found by** a model tester (`meter`: `null-route-beside-large-graph-unreported`).
- **It showed** as a null route, two hops from the start, that was in no verdict, audit or page. Rewrites elsewhere gave its header 370,000 forms.
- **Cause.** A graph past its limit was thrown away with all that it had shown, even for one header.
- **Fix.** The class is then sampled (`engine/src/walk/sample.rs`). A sample crosses every link without multiplying, and its paths are true. Its faults are `suspected`, and the audit lists them, which pages.
- **Test.** `compare/tests/large_graphs.rs`, and `a_null_route_for_a_header_that_is_too_complex…` in `cli/too_complex.rs`.
- **Tried first.** Giving the turn at each ECMP set to the first packet from any start. A transit switch's own packets took it, and their losses don't count. A sample's `cuts off` was false too, so verdicts don't claim that row.
- **Cost.** One more small graph for such a class. Its alert goes on after the repair, until the class can be audited in full or the fault is waived.
- **Left.** A sample follows one header. [Intents](intent-in-a-large-graph.md) are sampled too. A fault that only a particular combination of rewrites meets [can still be missed](fault-behind-one-combination-of-rewrites.md).
  The audit says that it is incomplete, but that pages nobody. The last test of `large_graphs.rs` is expected to fail.
