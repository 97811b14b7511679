# Leaving a failed gateway

All figures are from one 32-core machine that other builds and benchmarks were using, at the load
averages given. The workload is a generated trace on `larkspur`'s 6,000 switches with an empty base, so
that the engine costs nothing: Zipf-distributed switches, one connection each, 20,000 changes a second.

## The problem

A killed gateway closes its sockets. A paused or cut-off one says nothing, and the longest wait may be
500 ms. So a client must notice silence in under 200 ms, and then move 3,000 sessions in what is left.

## Noticing

| option | cost | |
|---|---|---|
| HTTP/2 pings on each connection, every 50 ms | 120,000 round trips a second. A small message costs the two ends about 30 µs, so several cores | Not built. It also misses a gateway that answers but is cut off from the log |
| Send again elsewhere when an answer is late | Nothing when idle | Not built. A slow verdict, a held change and an overload all look like a failure, and the remedy doubles the load |
| **One pulse stream for each process and gateway** | 20 messages a second | Chosen. It also says whether the gateway hears a leader |

Three rules keep it from flapping:

- Silence is counted in ticks of the client's own timer, so an overloaded client doesn't blame the gateways.
- Any answer counts as a sign of life, so a busy gateway isn't taken for a dead one.
- A session leaves only for a gateway that has had a leader for 100 ms. Otherwise every change of leader
  would send all sessions to whichever gateway heard first.

Longest waits at load 25 to 30, with 175 ms of silence as the limit: paused gateway 285 ms, killed gateway
109 ms, paused leader 276 ms, killed leader 167 ms. The limit is now 125 ms.

That was not enough under overload. At 500,000 changes a second on a starved machine, clients took a gateway for silent
16 times in 3 s, and the trace showed changes being answered twice. A gap between pulses of 100 to 750 ms now earns a
gateway twice that much patience, which wears off in a few seconds. A longer gap was an outage, and earns none. At 1.2
million a second it then happened 6 times in 10 s.

Longest waits with that rule, on `peer --scale 0.3 --broad 0` at 20,000 a second: a paused gateway, 185 to 202 ms in six
runs on a quiet machine. With `nft` dropping a node's connections to the others for 1.5 s, one run each on a busy one: the
leader 192 ms, a gateway 186 ms, a verifier 17 ms.

## Moving

I expected new connections to be too slow, and built the move as new streams on a connection that is
already open. Then I built the plain way too (`experiments/reconnect-on-failover`). Longest waits in
alternating runs, in ms, at load 60 to 80:

| | streams on an open connection | a new connection each |
|---|---|---|
| paused gateway | 262, 426, 785 | 251, 224, 652 |
| killed gateway | 281, 223 | 325, 628 |

**That shows no difference above the machine's noise**, on loopback and without TLS. Only sessions with
something to send move at once, which I estimate at 700, and that is cheap either way. The shared connection
stays for other reasons. It needs no handshake, which should matter with TLS or a long round trip (not
measured). And it is needed anyway when descriptors run out: with `ulimit -n 1024` on every process, the
same trace ran whole on about 500 connections a gateway, with a p99 of 62 ms at load 27.

## 30,000 connections

With both gateways killed and started again after 500 ms, the longest wait was 985 ms, and 27,700 sessions
had their own connection back within seven seconds (load 35). Two things were wrong at first:

- With one gateway paused, the longest wait was 1.6 s, and in a second run 5.2 s, at the start. I guessed
  at the gateway. `perf` put 56% of the *client* in `__inet_hash_connect`: Linux tries the even ports first,
  and past about 14,000 connections to one address it scans them all on each `connect`, on the thread that
  also served every session. Connecting on other threads, four at a time, brought the pause to 819 ms.
- Idle sessions closed their dead connections at once, ahead of the busy ones. They now wait until they
  have something to send.

## What a paused gateway does when it wakes

It delivers what it had, long after its client has moved on.

- A recorded change is a repeat, and harmless.
- A gated change that was answered `recorded: false` could now pass. So each carries a random `attempt`.
- A block of a base could undo a later one. So blocks are numbered within a load.
- A progress report is still true, because it names its last `seq`.
- Half a file could be taken for an atomic step: tonic shows a cancelled request stream as one that ended
  well. So the last request says `complete`.
