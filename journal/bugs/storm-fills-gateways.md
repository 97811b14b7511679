# A storm of alarms filled the gateways, and could wedge its senders

**Found by** the model tester `stalls`. [An earlier fix](witnesses-fill-memory.md) had mended the verifiers.

**How it showed.** 128,000 routes that loop round 100 switches took each gateway past 1 GiB, and the leader to 1.5. The guess was that the clients read too slowly. In fact they had got next to nothing, and eight of them had a hundred calls open at each gateway.

**Causes.** They fed each other.

1. A gateway decoded many messages of 4 MiB in a row, and sent no pulse meanwhile. So clients moved to the other one, and sent everything again.
2. A call that they left stayed open, if its requests were waiting for room. HTTP/2 resets a call only once both halves are dropped. It went on getting verdicts that nobody read. With just the other causes mended, such calls stopped the senders for good at 110,003 changes, probably by filling their connections' windows.
3. The leader looked up all waiting repeats at once, with their witnesses.
4. Nothing counted the bytes of unread verdicts.

**Fix.** A message has 256 KiB of witnesses, and a link yields after decoding that much. A client reads a call that it has left until it can be reset, and numbers its calls, so that a gateway ends the earlier ones.
Repeats are looked up 4 MiB at a time, no faster than gateways take them. Past 16 MiB, unread witnesses wait compressed. Past 256 MiB of those, the call with most ends with `UNAVAILABLE`, and its client asks again.

**Not taken.** Having the gateway drop witnesses and ask for them again. A change that was turned down has no position to ask by, and retention may have passed.

**Tests.** Three in the gateway's `core/tests/sizes.rs`, `uplink/tests/bursts.rs`, the one in the client's `session/responses.rs`, and `the_repeats_of_a_storm_are_looked_up_in_parts` in the fleet's `slow_steps.rs`.

**Cost.** A new request header, `hopcheck-call`, which earlier gateways pass over. Beside a paused gateway, repeats with long witnesses are answered at 4 MiB a second. A dry run's or an atomic step's verdicts are still not counted.
