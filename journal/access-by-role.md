# What each credential may do

Six known issues were about credentials that could do more than their job needs. None loses data.

| row | done | considered, and why not |
|---|---|---|
| A verifier's credential could record changes and read webhooks (L81, L82) | Each service of a log node is for one role. One that the table doesn't name is for log nodes | |
| A node could spread a revocation (L81) | A verifier's list isn't taken | An administrator's signature on each revocation and webhook. It would also stop gateways and log nodes, but those can record any change anyway, and revocations that 0.6.0 stored have no signature. Gateways are still believed, since those that run through a restore may have the only copy |
| A switch's credential read every switch's rules (L80) | `--own-rules-only` | Making it the default: controllers use `trace`, `diff` and `plan` with such credentials, and those can't be answered without showing other switches' rules |
| Stock clients took a revoked gateway (L83) | `--revoke` also writes a CRL. `openssl verify` is the test's judge | Older authorities lack the `cRLSign` usage, so they get a note. A CRL goes by serial number, so it has only the credential whose file is still there, where the log voids all of that name |
| A lone log node on an old disk answered a revoked administrator (L85) | Until it has compared lists with a peer, it answers administrators only on its own machine | Answering nobody: `log status` must work on the last surviving node |
| Revocations were lost with every disk (L86) | Nothing new: nodes already load `tls/revoked.json`. The manual now says to copy it | Loading the CRL, which says less |
