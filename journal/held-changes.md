# Held changes under overload

## The problem

A held change left its call's window, because what it waits for may come later in the same call. So nothing slowed its sender, and the leader
refused changes once two million were held. A refusal leaves a gap, everything behind the gap is held, and the hold never empties.

Copies made it worse. A client that moves to another gateway sends its unanswered changes again. Each copy counted toward the limit, stayed
after its sender had gone, and could be refused while the original was held and later recorded.

## The options

Bounded memory and "never wait for a change that can't get in" conflict: any number of held lines can stand before the awaited one in a stream.
Somebody has to keep them, and only the sender has no bound to respect. None but the last of these was built.

| option | why not |
|---|---|
| The leader stops reading | The awaited change is on the same links |
| The leader hands held changes back to the gateway | The gateway has them already, so the bound only moves |
| The gateway spills to disk | It has no disk, and the sender is never slowed |
| Answer the excess `unknown` (`held`) | A client that doesn't send those again is left with a gap, by mere overload. One that does can see a switch's verdicts out of order |
| **Stop reading calls that have held lines, and end those that stay stuck** | Chosen |

If each sender sends a change after those that it waits for, the call with the earliest missing change has nothing held, and is read. For any other
sender, an ended call is a failure that it must ride out anyway. The Rust client sorts what it sends again by `seq` and `after`, and reads
further into its input each time. The price is a wait of 5 to 10 s for each 500,000 lines that are out of order.

Changes whose senders have gone can't be slowed, so they are dropped for room, from the switch with the most. None was acknowledged, and its switch stays blind.

Three costs grew with the number held, and were cut: a barrier and `status` each read all of them, and one change could have a million placed in one round.

## Ways for a refusal to be false

| way | mend |
|---|---|
| A copy is refused for room | No such refusal |
| A paused gateway delivers a copy after the ground has passed: a base is loaded, a switch or VRF is added, or a failover loses the held change that made a cycle or had the `seq` | The client numbers its sending, and the leader logs the number before it refuses |
| An atomic step is refused for a `seq` whose step a failover loses | It is turned down, which is logged |
| A recorded change is sent again after its switch or VRF is removed | The gateway reads it with the removed names, and the leader looks for a repeat first |
| The same after its credential is revoked | The call fails, and nothing is refused |

The gate's `attempt` couldn't serve as the number. A key stays the same when a user sends a change again on purpose, which has to pass.

Still open: a repeat that is older than the retention is refused, and so is the retry of a change with no `seq` whose switch has been removed.

## Measurements

A whole cluster and its clients on three cores of a busy machine, with default limits, one run each.

| | 0.5.0 | now |
|---|---|---|
| 100,000 held changes sent 20 times, then another switch's early change | refused | recorded |
| The same 100,000 once more | refused, and then recorded | held, and then recorded |
| One switch's 1,200,000 changes in reverse | 1,199,999 refused | all recorded in 30 s |
| 600 switches, each change `after` another's, 45,000 a second for 60 s with the verifiers frozen, then 2,000 a second | 2,619,089 of 2,840,000 refused, and no progress | all 3,120,000 of a longer trace recorded, 227 s after the thaw |
| 2,000 a second of those, with two log nodes frozen for 40 s | not run | all recorded, and a p99 of 30 ms from 7 s after the thaw |
| `bench larkspur --scale 0.01 --rate 6000 --after 0.5 --trouble overload` | not run | none wrong, and back in 4 s |

In the fourth, the leader peaked at 1.0 GiB and each gateway at 0.7 GiB.

## What is still slow

That backlog drained at 13,000 changes a second, and the trace had ended before it was gone. The first guess was that stuck calls were being ended over and over, but none was.
The leader's thread was full, and the top of its profile was the search for cycles. Each call is read some hundreds of lines at a time, which is the
worst order for keeping ranks. A limit of 64,000 was no quicker, since 600 calls overshoot it by a request and a window each.

Two things to try: forward only a few lines of a call that has some held, or put the search off in a crowd and make one linear pass now and then.

## A resync that passed too much

The promise check once had a client get `seq` 68, a resync, and 69 before 65 to 67, though all were recorded in order. A resend lets a resync pass its switch's
held lines, and nothing tells a client that a line has been released. So the client now keeps each switch's last answered `seq`, and a hold counts only
while the line still lacks something. The cause was read from the record, and a unit test shows it. A gap that another client filled still looks open.
