# Sign-on, and maintenance windows

## The problem

A model that tried 0.8.0 as a network engineer found that each of 300 engineers would need a client certificate, that whoever is on call needed every right, and that a waiver couldn't name a switch.

## Who checks what

| option | why not, or why |
|---|---|
| A proxy in front, such as oauth2-proxy | The gateway would have to believe a header, and `login` and gRPC streams would still need work. Not built |
| Trade a token for a short-lived certificate | Every client would work unchanged. But some node would have to hold a key that issues certificates, and today none does. Browsers enrol certificates badly. Not built |
| Sessions in the log | Signing in would need a leader, and secrets would be in backups. Not built |
| **The gateway checks a signed token at each request** | Chosen. It keeps no state, any gateway will do, and the issuer is on no call's path |

A token becomes the same `Caller` and `Access` that a certificate does, so no handler knows which was shown. The one new right is `Access::OnCall`, which wraps another level so that roles add up.
Retiring a switch and calling it agentless stay with administrators, since they have no end.

The bearer is the ID token, as in Kubernetes. Many providers' access tokens are opaque, and checking those would put the issuer on every call's path. Access tokens that are JWTs work through `audiences`.

`jsonwebtoken` checks signatures, with the `aws-lc-rs` that `rustls` already brought. That adds four small crates to the lock file. Its other backend would add RSA and three curves in Rust.
The flows are a few form posts by `ureq`, which the webhooks already use.

## A call ends with its token

A certificate's end closes its connection. A token's can't, since one connection may carry several people's calls, so each answer's body is wrapped.
The Rust client needed almost nothing for renewal. It already holds a pulse stream on each connection, and moves its calls when that is dialled again. So a connection keeps one token, the pulse ends with it, and the next dial takes a newer one.

Before it uses a gateway, a client has the leader sign that the gateway isn't revoked. A person must ask that *before* showing a token, or a revoked gateway would collect tokens. So anyone may now ask, on a quarter of the links.

The console's static files are open. The first plan was to redirect every stranger from `/`, but a server never sees a link's fragment, and the links in alerts are all fragment.

## What a window does

| option | |
|---|---|
| Every change of those switches is `expected` | The gate would pass a loop on the very switch that someone is working on by hand. Rejected: `expect` and waivers say which faults are meant |
| It also vouches for them | A vouch says that the tables are as reported, which is least true during maintenance. Rejected |
| A waiver for each subnet | 256 can be in force, and a waiver of just one lost prefix retires it for good. Rejected |
| **It holds back alerts, and nothing else** | Chosen |

A rack that is switched off is lost by the spines' changes, not its own. So a window also notes what its switches deliver when it opens. Summaries and default routes are left out, or a border's window would silence the network.
A fault's path isn't used: paths aren't stored, so a new leader would page for what the old one held back.

The hold is the last step before an alert begins, so tracking goes on underneath and the page comes as soon as the window ends. An alert that already fires goes on, since its end would say that it is mended.
A window is stored as a waiver, and so has the same care for clocks that are set back. Its `purpose` took the place of a flag, whose two values it reads unchanged.

## Not done

Nobody but the model that wrote it has tried every call under every role. Only one provider was run.
