# Two agents ran for one switch, or a wrong one kept it

- **Found by** a model tester (`known`: `two-agents-both-run`, `wrong-agent-keeps-switch`), and by `a_second_agent_for_a_switch_is_turned_away`, which failed now and then.
- **It showed** as a `trace` that went back and forth between `delivered` and `loop`, or as another router's tables under the switch's name, with no blind spot.
- **Cause.** There was one check, at the start: had anyone reported progress in the last second? It missed an owner that lagged or was vouched for, and two that started together. Nothing held the router against the switch.
- **Fix.** Each resync is a claim that names its agent, and the log's latest claim wins: any other agent exits when it reads it (`agent/src/owner.rs`). The leader keeps each claim's `seq`, and ignores progress reports from before it (`gate/src/owners.rs`). An agent doesn't start on a router whose addresses are another switch's, or none of its own.
- **Tests.** `agent::owners`, and the unit tests of both files.
- **Tried and dropped.** The agent's name in `meta`: only operations are compared, so two claims with the same tables would both have counted as recorded.
- **Cost.** New stored values, `gate.owners.N`. One small read every 10 s for each agent, and a comparison 5 s after its start. A router that was wholly renumbered while no agent ran needs `--renumbered` once. Where nothing is declared yet, nothing can tell which router is the right one.
