# A storm of alarms filled the gateways, and can wedge its senders (partly open)

**Found by** the model tester `stalls`. [An earlier fix](witnesses-fill-memory.md) had mended the verifiers.

**How it showed.** 128,000 routes that loop round 100 switches took each gateway past 1 GiB, and the leader to 1.5. The guess was that the clients read too slowly. In fact they had got next to nothing, and eight of them had a hundred calls open at each gateway.

**Causes.** They fed each other.

1. A gateway decoded many messages of 4 MiB in a row, and sent no pulse meanwhile. So clients moved to the other one, and sent everything again.
2. A call that they left stayed open, if its requests were waiting for room. HTTP/2 resets a call only once both halves are dropped. It went on getting verdicts that nobody read.
3. The leader looked up all waiting repeats at once, with their witnesses.
4. Nothing counted the bytes of unread verdicts.

**Fix.** A message has 256 KiB of witnesses, and a link yields after decoding that much.
Repeats are looked up 4 MiB at a time, no faster than gateways take them. Past 16 MiB, unread witnesses wait compressed. Past 256 MiB of those, the call with most ends with `UNAVAILABLE`, and its client asks again.

**Still open.** Cause 2. In a development build on starved cores, gateways now peaked at 380 MiB and the leader at 874. But clients still moved, and after 110,003 changes they sent no more in 270 s, probably since the calls that they had left filled their connections' windows. So the script still fails.

**Tried, and taken out again.** A client read a call that it had left until that could be reset, and numbered its calls, so that a gateway ended the earlier ones. That left 8 calls in place of 100, and 184 MiB. But clients got 1,288 verdicts while 76,000 were stored.
Probably each move now puts a whole window of repeats ahead of the live call. Clients should stay longer after each move, and the leader should drop the lines of closed calls. The code is on the branch `s3-stalls-left-calls`, and its two unit tests have never run.

**Not taken.** Having the gateway drop witnesses and ask for them again. A change that was turned down has no position to ask by, and retention may have passed.

**Tests.** Two in the gateway's `core/tests/sizes.rs`, `uplink/tests/bursts.rs`, and `the_repeats_of_a_storm_are_looked_up_in_parts` in the fleet's `slow_steps.rs`.

**Cost.** Beside a paused gateway, repeats with long witnesses are answered at 4 MiB a second. A dry run's or an atomic step's verdicts are still not counted.
