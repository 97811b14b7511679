# A storm of alarms filled the gateways, and wedged its senders

**Found by** the model tester `stalls`. [An earlier fix](witnesses-fill-memory.md) had mended the verifiers.

**How it showed.** 128,000 routes that loop round 100 switches took each gateway past 1 GiB, and the leader to 1.5. The guess was that the clients read too slowly. In fact they had got next to nothing, and eight of them had a hundred calls open at each gateway.

**Causes.** They fed each other.

1. A gateway decoded many messages of 4 MiB in a row, and sent no pulse meanwhile. So clients moved to the other one, and sent everything again.
2. A call that they left stayed open, if its requests were waiting for room. HTTP/2 resets a call only once both halves are dropped. It went on getting verdicts that nobody read.
3. The leader looked up all waiting repeats at once, with their witnesses.
4. Nothing counted the bytes of unread verdicts.

**Fix.** A message has 256 KiB of witnesses, and a link yields after decoding that much.
Repeats are looked up 4 MiB at a time, no faster than gateways take them. Past 16 MiB, unread witnesses wait compressed. Past 256 MiB of those, the call with most ends with `UNAVAILABLE`, and its client asks again.

That left cause 2, and the moves themselves: each put a whole window of repeats ahead of the live call, which made the next gateway fall silent too.
So a session with over 1,024 unanswered lines, some of which it has sent again, now stays for 250 ms, twice as long after each such move up to 16 s, and for as long as verdicts come. Its first move is as quick as ever.
It also moves onto a connection of its own, which it can close.

In development builds, on four cores of a machine with a load of about 170, the scene now ended with all 128,000 verdicts in 122 s, and gateways peaked at 125 MiB. Before, clients got nothing after the first 20 s. That is one run before and two after, and the script and its control pass.
In another run, beside a test suite on the same cores, it had not ended after the script's 200 s. That run didn't record its progress.

**Left.** The first call that a session leaves can stay open until its connection closes. So can each call of one that names its log, or has a proxy in between, since only gRPC will do then.

**Tried, and taken out again.** A client read a call that it had left until that could be reset, and numbered its calls, so that a gateway ended the earlier ones. That left 8 calls in place of 100, and 184 MiB. But clients got 1,288 verdicts while 76,000 were stored.
It did nothing about the moves. The code is on the branch `s3-stalls-left-calls`.

**Not taken.** Having the gateway drop witnesses and ask for them again. A change that was turned down has no position to ask by, and retention may have passed.

**Tests.** Two in the gateway's `core/tests/sizes.rs`, `uplink/tests/bursts.rs`, and `the_repeats_of_a_storm_are_looked_up_in_parts` in the fleet's `slow_steps.rs`. `a_backlog_that_has_been_sent_again_stays_longer_after_each_move` is in the client's `driver.rs`. Only the script tests the move onto a connection of its own.

**Cost.** A gateway that hangs just after a session has moved to it with a backlog holds that session for its grace. Beside a paused gateway, repeats with long witnesses are answered at 4 MiB a second. A dry run's or an atomic step's verdicts are still not counted.
