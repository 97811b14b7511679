# An alert's severity holds for each destination

A model engineer wrote this, while closing the last known wrong pages of alerts, restores and upgrades.

## The problem

A sweep listed one fault for each root cause, with one severity, and one list of names. Three sorts of destination shared it: those that an audit shows, those that a deny has left owed, and those that may never have worked.

| seen in | what happened | cause |
|---|---|---|
| The judge's seed 0, with denied sources | A warning stayed one when its debt fell due again | Any alert that had a debt's step counted as telling of it, whatever its severity |
| Seed 14563 | A critical alert went on for a port that never worked | Such names were put in a critical cause's list, and the watches had them too |
| Seed 921535 | The same, once its own outage was mended | An old verdict for another port was taken to show that it had worked. That port must now still be lost |
| `finds/restores14/stories.py`, racks 53, 55 and 58 | A loss behind a deny was unnamed | Such names were added only to a list of under eight |
| Seed 100197 | A root cause had no alert | Two alerts kept it as theirs, although it stood in the part of neither |
| Seed 900274 | A rack was unnamed | A whole `0.0.0.0/0` in the same list was taken to cover it |
| Seed 770107 | A lost rack was unnamed until the next change | An alert took over its debt for another destination, and nothing called for the sweep that names the rest |

The known issue blamed the third on restores. It needs only that no verdict shows the loss, and a restore is the usual way to that.

## What was built

A sweep audits in two stages. First the stand-in wants only what is owed, and all that shows is grave. Then it wants the fragile claims too, and whatever is new is mild.
A root cause keeps its mild names apart, and each watch has an answer from both stages. A critical alert follows only the first, and merely names the others.
The second audit of a watch is skipped unless it holds a fragile claim. The cost wasn't measured.

Each sweep also gives a cause's part behind denies. The leader samples whatever of that no alert names. It pages by itself if its finding is new, and otherwise comes first in its cause's alert.

| option | why not |
|---|---|
| Leave mild names out of a critical cause | The watches would still have them, and a dead translation would be in no alert |
| A warning beside each critical alert | Alerts, samples and watches all know a cause by its id alone |
| List losses behind a deny under the deny's step, like other debts | They would be as old as the deny, so convergence would page. All racks behind one wide deny would share one page |
| Only lift the limit of eight | A name that joins a wide alert comes last, is cut from its annotations, and isn't in its `owed` |

**Wrong guess.** Two scenes by hand for the first row never fell to a warning, since a verdict showed that the address had worked. So its test is the seed.

## Shuts from before the upgrade

0.8.0 retired what an expected shut of a host port had ended. It kept an acceptance while the route stood, and nothing after that.
So the first sweep of an earlier record makes those debts, in `sweep/earlier_shuts.rs`: from the acceptances, and from the retained steps of the switches whose edge ports are down by an expected shut. What is translated or tunnelled to such a prefix is owed with it.

Sweeping the whole history again would be exact, but it holds a day of changes, and all pages would wait. This passes once over it without decoding routes, and only if an edge port is down. That wasn't timed at full size.
It reads no other switch's steps, so a prefix that was withdrawn with an `expect` only elsewhere pages when the port is back. A translation that had gone too isn't owed, though its server is.

**No fix: the route has gone, and the history has dropped the shut.** Take two networks with a port that is down. One had a prefix behind it, and the other never did. 0.8.0 has the same tables, record and history for both, so nothing names the prefix. That release had also told its operator that the prefix was retired. It is an assumption now.

## Listing blind switches

A restored log listed them five times a second for good, since a switch that is added back is blind as the others were. The pages now remember that all have resynced, and the leader says cheaply whether one has a backup's tables.
Listing only while a sample waits would have needed no word from the leader, but each later page would have waited two more rounds.

## Not a wrong answer: too many forms

[The earlier ruling](what-an-expect-excuses.md#rows-that-arent-wrong-answers) holds. Filters that set and test fields can work out any formula over a header's bits, and discard just if it is true. So no budget settles all such networks.
What matters is that the audit never calls such a class sound. By reading `engine/src/audit/classes.rs`, each way out of a class that is cut short or sampled lists it as too complex, and intents are sought in the same walk.
`HopcheckUnchecked` then names it, and no alert that may stand there ends. `paging/cases.rs` tests that with a counter of 343,000 forms, a discard for one of them, and an `agree` intent.
