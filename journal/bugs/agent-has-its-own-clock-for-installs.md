# The agent ended pending changes by a clock of its own

**Found by** the model tester `agent`.

**How it showed.** A new agent confirmed a change that its router lacked. A running one took a change back 3 s after its sender had waited again. Both led to real loops.

**Cause.** The agent counted `--install-within-s` from the verdict, and confirmed all older changes before it had read the router.

**Fix.** `Changes` lists the changes whose senders have waited and still have time. The agent starts from those, and asks before it takes a value back. It confirms nothing until its resync is recorded.

**Tests.** `crates/agent/src/reporter/tests/pending.rs`.

**Cost.** `Reply::Awaited` needs format 2. Before that the agent still takes the value back early, but the change stays pending in the cluster. An agent reads once a second while an install is past its own deadline.
