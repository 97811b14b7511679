# An alert follows its destinations

## The problem

An alert was tied to root causes, and five special cases handed it to an heir when those went. They had had four regressions, and these were still open:

- It could end and begin again if no audit named its destination (L46, seed 535). The judge exempted such headers.
- It named mended prefixes, and left out new ones. No judge looked at names.
- One rack's outage gave an alert for each switch that withdrew it.

The judge of `paging::alerts` lost its exemption. It now also asks that each header which must page be named, and that each name have one. The old code failed that by seed 6 in each of the four mixes.

## The rule

An alert is for some destinations. It lasts while a fault of its kind stands on any of them, and uses only the last sweep's words for them (`pages/following.rs`).
A finding joins it if they share a destination and it began before the alert fired.

An audit names at most 32 prefixes for a root cause, and in a large network one. Three things make up for that.

| what is unnamed | remedy | cost, by reading |
|---|---|---|
| The alert's destination, under a broad new cause | The sweep audits each alert's destinations apart | A narrow audit for each alert, up to 1,024 |
| The new cause's destination, in a broad alert | The alert goes on if that witness was already broken at the last sweep | One reading of a few rules, when an alert would end beside a new cause |
| Any, in a shard of up to 50,000 rules | What isn't named is audited again | Mostly one more audit for each kind, and seven at most |

In larger shards one case is left: the alert never named the destination, and the new cause's witness is a fresh one. That new outage pages after `--after`.
None of these costs was measured.

## What lost

| option | why |
|---|---|
| Hand the alert to any new cause if either list is cut short | On paper. In a large, busy network nearly every list is, so brief faults would keep alerts up for ever |
| One alert for a destination, whenever its findings began | On paper. A total loss would page nobody while a filtered port's alert stood |
| Audit again only the rest of each named class | Built. Seeds 26 and 49 had whole classes unnamed, each beginning with a link's address |
| Keep a narrow name while a wider one is listed | Built. A listed prefix isn't all broken: it may span waived addresses. Seeds 3, 10 and 873 named those |

A rack that is cut off in both directions can still have two alerts, if no one change opened both: they share no destination.

## Seeds

- **529.** A resync gave up a link's address, which forgets any debt and makes none. It now spares a debt that was adopted from the lost log.
- **400 to 649** pass in all four mixes. Of **1,000 to 1,499**, two of 2,000 histories failed, as they do on the old code.
- **1202** was one. A new cause's only sample took over a mended witness, so its page came `--after` late. Now its own witness is sampled too.
- **1003** still fails. A waiver is granted for a debt that an `expect` has retired for the moment. By reading, the model then takes the debt for gone, and the page that follows is right.

## The backup's alerts

After a restore nothing was posted for `--after`. That delayed real pages, and still paged for a mended outage if resyncs were slower.

Holding the backup's alerts had been turned down, since one dead switch would silence them. Two things answer that. An alert waits only for the switches on its own witness's paths, which are all that can mend that witness.
And a switch that doesn't resync pages as a blind spot. An alert that a surviving disk or an Alertmanager shows still firing doesn't wait at all.

**Wrong guess:** that the position at the outbox's first update marks the backup's end. A prompt resync comes before that, and its new outage was held. The test of a take-over found it. The restore's own record now gives the position.

## Two later seeds

**7335 of `paging::alerts` was a missed page.** Both the outages and the outbox give out the label `position`. The outbox does so for a critical alert behind a warning, and knew it again by finding an entry with that label.
But the entry could be another outage's, with the same first root cause and step. The two then shared one alert: the newer paged nobody, and the older one's destinations were no longer named.
The outbox now labels all due alerts together, and skips the labels that they have.

**Wrong guess:** that the outage had lost its destination in `pages/following.rs`. Both outages were right throughout.

**5067 of `paging::networks` was the judge's fault.** That test now shrinks its failures. This one came to three changes of one route, on a switch with no U-turns:

1. It moves to another edge port, and so loses that port's packets. Nobody expected that.
2. It is deleted with a blanket `expect`, which loses every port's packets.
3. It comes back with no ports, which is `safe`.

The first finding stands throughout, but its rule is gone, and step 2 would have lost the same packets on purpose. Step 3 inherits that. The judge lacked both rules, though the model of the other random tests has them.
It now asks no page if every loss of the entry's switch is deliberate in that sense. Seeds 0 to 199 ask for 228 pages with and without that rule, and 5,000 to 5,799 pass.
