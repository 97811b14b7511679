# Revocations that hold

## The problem

0.5.0 kept revocations in the log alone. Three things got past that, and each test in `tests/cli/upkeep/revocation.rs` fails on that release.

- A log node that restarted had only its last snapshot applied until a leader told it what was committed. With its peers down that was for
  ever, and a revoked administrator was served. openraft's docs for `save_committed` warn of exactly this.
- A restore took the list back. Running gateways remembered, which hid the loss until one restarted.
- Clients checked only that a gateway's certificate was the cluster's. A revoked gateway's or verifier's could take changes and give verdicts.

## A node that has just started

These were weighed on paper.

| option | why not |
|---|---|
| `save_committed` | A record more for each commit, and no help on an old or empty disk, or after a restore |
| `wait_for_recovery` | Its docs say that a follower may take a stale commit for recovery, and it measures by the node's own log, which may be old. Nor can the log's own links wait for it |
| **A wait of our own, a file, and telling each other** | Chosen |

A node has recovered once it has its floor, and has applied an entry of the present leader's and all that it has heard to be committed. Until then
it isn't ready, supplies no replica, and with TLS takes no link but the log's and serves no metrics. Every other answer already came from the leader,
behind a quorum read. Losing a restarted node's metrics while the log is down is a cost, but `/readyz` still says what it waits for.

The log's links can't wait, and `log status` has to work when nothing else does. For those there is `revoked.json`, beside the log so that it is never
set aside. And the two ends of every new link compare a hash of their lists, and swap the lists if they differ. A node must hear its peers before it
joins Raft, so by then it knows what they know. A node that hasn't recovered learns only from those that it dials: a revoked credential could otherwise
revoke everybody there.

The same two things carry a revocation over a restore. Any log node's disk, any running node, or the administrator's `tls` folder is enough, and the leader
logs what the log lacks.

What is left: a node on an old disk, with no peer in reach, tells a revoked administrator its `log status`. It has no way to know.

## Clients and a revoked gateway

A client may have only the thief's address, and no memory. So only something fresh, which a revoked gateway can't get, will do.

| option | why not |
|---|---|
| A list beside each client's credential | It has to be copied to 6,000 routers |
| Hear of it from the other gateways | There may be none, and the thief can say the same of them |
| Short-lived gateway certificates, issued by log nodes | `curl` would gain too. But our authorities allow no intermediate, every credential would be made again, and it rests on routers' clocks |
| A signed statement with a nonce | Python's standard library can't verify a signature, and the client has no dependencies |
| **The first flight of a TLS handshake with the leader** | Chosen |

The last is the one before it in a form that every TLS library can check. The hello is the nonce, the question is its ALPN protocol, and a TLS 1.3 server's
first flight has its certificate, its choice of protocol and a signature over both sides' messages. It takes one round trip and no state. The gateway's
certificate must be a gateway's and the signer's a log node's, so one stolen credential can't play both parts.

An answer lasts 30 s by the client's own timer, counted from the question, and is renewed at about half of that. An honest gateway that is revoked
loses its leader at once, so the 30 s matter only for a thief who already has the connection.

A question cost the leader 0.6 ms of CPU, in a debug build on a busy machine. At first each had a connection of its own, and its handshake cost the gateway
3.3 ms in a release build on the same machine. At 400 a second, from 6,000 agents, that is over a core of the threads that carry changes. So the Rust client keeps
the connection. 6,000 agents with TLS haven't been run.
