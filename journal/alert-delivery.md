# Getting alerts to whoever is paged

## The problem

Trials of 0.5.0 found five ways for the pager to disagree with the network. A post had only the news, so with two faults firing and one mended its group
was `resolved`. `alerts --off`, a new webhook and a restore each left alerts firing: in Alertmanager, for 30 days. A dead webhook showed only in `alerts`.
And there was one URL, where Alertmanager's manual asks for a post to every instance and no load balancer.

Nothing here was timed. The choices rest on Alertmanager's source at 68fb2d5, and are tested against Debian's 0.25.0.

## One queue for each webhook

The outbox has what fires, and for each URL what that is owed. Each has one call under way, so one that hangs for ten seconds delays no other. A URL that leaves the
settings stays in the outbox, owed the ends of all that fired, and a new leader inherits that.

The old and the new URL may be one receiver, as when a token is rotated. Then "resolved" to the old can land after "firing" to the new, and a real fault goes quiet.
Making the new one wait for the old would let a dead webhook hold up its replacement, which is the usual reason to replace one. So whenever a former webhook takes a post, the current ones
are told again of all that fires. For the same reason a former Alertmanager's ends aren't repeated. They are dated ten seconds back instead: its `Merge` takes an end that lies
ahead of its clock for a firing alert, and keeps the later `endsAt`.

## Finding a dead webhook

| option | why not |
|---|---|
| Report failed posts only | A quiet network posts nothing, so the first failure is the page that mattered |
| Post an empty group, or a watchdog alert | Alertmanager never sends the first, so receivers may choke on it. The second pages whoever hasn't routed it away |
| Open a TCP connection | Misses an expired certificate and a proxy with nothing behind it |
| **`HEAD`, with any answer but 502 to 504 counted as alive** | Chosen. A 401 now counts as a failure, and an Alertmanager gets [an empty post](bugs/wrong-webhook-looks-healthy.md) |

`status` is open to every credential and a URL may hold a token, so it numbers the webhooks and `alerts` names them.

## After a restore

The record of what was sent is in the log, so a restore loses it.

| option | |
|---|---|
| A short `endsAt`, so that Alertmanager forgets | Every alert would be resolved whenever hopcheck is down for some minutes. No help to other receivers |
| Ask Alertmanager what it has | Used. Needs no surviving disk. An annotation says which cluster an alert is from: a label would have made every firing alert a new one at the upgrade |
| A copy of the outbox beside each node's log | Used. A restore replaces one node's folder, and the others hand their copies to the new leader. It is up to 100 ms behind |
| Post each group whole | Used. It is all that can be done for a plain receiver when every disk is lost, and helps only one that goes by `groupKey` |

A lost alert goes on until the switches have resynced, and a backup that is restored elsewhere holds its posts: see [the bug](bugs/restore-and-the-webhooks.md).
