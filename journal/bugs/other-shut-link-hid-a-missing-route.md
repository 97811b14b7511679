# Another shut link hid a route that wasn't back

**Found by** the model tester `pages7` (find 11, and a lead), and named as a cost of [an earlier fix](returning-links-paged-a-shut-host-port.md).

**How it showed.** One expected change shut two links, or a link and a host port. One link came back without its route, and nothing paged. The other way round, a route that was moved to a second shut link with an `expect` paged when the first came back.

**Cause.** An acceptance ended when all the links that its step had shut at that switch were live. Nothing tied it to its route's own ports.

**Fix.** When a missing route takes over from a dead port, the from-scratch checker says which ports the old rule named. The acceptance ends when any of those that the step shut is live. An expected move ties it to the new ports.

**Not mended.** A sweep replays 20,000 classes divided by the switches, and at least 16. Other routes that go in the same sweep keep the old rule, since one route's ports say nothing of another's.

**Test.** The last three in `crates/faults/tests/tracking/paging/expects.rs`, which failed first. The model has the rule too: see [the ruling](../the-models-shut-rule.md).

**Cost.** One more walk for each look at a header that has a dead port. The stored list `shut` names a route's own links twice, so earlier builds read it as before.
