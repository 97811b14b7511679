# An imported switch sent traffic in VRFs that it lacked

**Found by** the model tester `imports`.

**How it showed.** A healthy network with a tenant failed its audit.

**Cause.** An entry point is one in every VRF.

**Fix.** For each VRF in which a source has no interface and no route, `import` denies what starts there. What arrives by a link is permitted, so dead ends stay. The agent keeps these filters until the VRF comes. Neither adds them for a VRF that goes, since that is an outage. A route by hand in such a VRF breaks a premise, since nothing might reach its loop.

**Not taken.** A default route that denies would hide the dead ends. Entry points by VRF would alter the definition, and every search that rests on it.

**Tests.** `crates/feeds/tests/feeds/unused.rs`, and `an_agent_keeps_what_an_import_has_found_unused`. The test machine's kernel has no VRFs, so none has come under a real agent.

**Cost.** Two filters and two premises for each source and absent VRF. It takes a new import, also for a VRF that an edit adds.
