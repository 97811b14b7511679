# Expiry, revocation and blanket expects

## The problem

TLS checks a certificate in a full handshake only. An expired one went on recording changes on its open connection, and on new ones
that resumed a session. Nothing could be revoked without a new authority and a restart of every node.

## Expiry

Turning resumption off would have closed half of that, and made 6,000 reconnections dearer. Each port now checks the certificate after
any handshake and at each request, and a task for each connection closes it when the time is up. The gateway finishes the handshake of an
expired certificate, so that the client gets a reason: to gRPC libraries a failed handshake looks like an outage, and they try again.

## Revocation

These were weighed on paper.

| option | why not |
|---|---|
| A CRL file that each node reads again | It has to be copied to every machine, and one that is missed says nothing |
| A list of serial numbers, in the log | The administrator needs the leaked file, which was perhaps replaced long ago |
| A list of names, in the log | A slip can't be undone, and a log node's name belongs to its folder |
| **Names with a time, in the log** | Chosen: it voids all that was issued under a name so far |

The list only grows, so a gateway takes it from any log node, in any order. A leader sends it before it takes changes, and each change
is checked against it, so a gateway that was cut off or has just started passes nothing on for a revoked client. The check is one atomic
read until something is revoked.
[Restarts, restores and revoked gateways](revocations.md) needed more.

## Blanket expects

Refusing only an `expect` with no `match` would be met with `0.0.0.0/0`, then with two /1s, then with `10.0.0.0/8`, which is all that most
fabrics route. Comparing it with what the change touches would refuse the honest case, a prefix that is retired. So the entries of each
kind are added up, and as much as an IPv4 /8 or an IPv6 /32 needs the right. A credential can still excuse the prefix that it breaks,
which is what `expect` is for, and its name is now logged beside that.
