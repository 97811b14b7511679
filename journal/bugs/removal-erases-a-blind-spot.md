# A blind switch was trusted when it was added again

- **Found by** a model tester (`gate`: `readded-blind-passes`, `readded-stale-known`).
- **It showed** as `safe` for a gated edit that routes to it, and as no blind spot for a stale one afterwards.
- **Cause.** A gated edit saw only the blind switches of the network before it. A removed source was signed off, and a removed switch's refused report was not noted.
- **Fix.** It sees those of both networks. A removed source stays in the roster, where it is in nobody's way (`Sequencer::handle_network`), and refusals are noted.
- **Tests.** `gate_edits`, in `cluster`: the tests of a missing report, a silent source, and a new switch with no agent.
- **Cost.** Where agents run, a gated edit that adds a switch and uses it is `unknown`, since that switch has no agent yet.
