# A shard missed that another shard's route had broken a premise

**Found by** the model tester `shards`.

**How it showed.** A change was `safe` where `unknown` is right, in three ways. A route that came beside a filter went only to its own shard. The gate kept
a verdict that rested on a turned-down line. A dry run missed a premise that its own first line brought.

**Cause.** Rewrites and premises both make a shard depend on others' routes. `Targets` knew both, but `is_empty` and `lacks_one_of`, by which the leader
and the gate choose their shortcuts, saw only rewrites. So did a replica when it asked what a question needs, and `Engine::reach`.

**Fix.** Those two tests count followed switches, so no caller can forget them. A replica has one `prepare_for`, for fed and tried steps, and a fork fetches
a switch's routes as it does a target's. A step on a followed switch reaches everything.

**Tests.** `crates/cluster/tests/fleet/gate/premises.rs` holds random reports, gated changes and dry runs on three shards against one engine. All three
failed before. 300 seeds of each pass.

**What the test also found.** If one broken premise replaces another with the same id, `why` and doubted packets, and only one of them reaches far, shards say
`unknown` and one engine says `safe`. We left that: the premise did change.

**Cost.** A network with such a premise now loses the gate's shortcuts that one with a tunnel does: filters go to every shard, and no slow change steps aside.
A gated change that brings a switch's first such premise is judged alone.
