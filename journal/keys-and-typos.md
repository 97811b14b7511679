# Retries under a key, and typos

## The problems

Three answers of 0.5.0 were true of the log and wrong for the user.

- Gate a change under a key, `undo` it, record one that conflicts, and retry the key. The retry got the first verdict, `safe` and recorded, so the controller installed a loop.
- The promise check failed on the retry of a turned-down change in every run, and the promise was narrowed to fit. The cause was plain on reading. Verdicts were kept in 64 pages,
  one for each log entry, so under load they lasted for 64 rounds of the gate. Losing one took no failover.
- Shutting `Eth2` for `eth2` passed, since the model has no such port and nothing changes. The device may well shut `eth2`.

All three need something that the leader doesn't hold, so the gate now asks the ledger, and only the step that asks waits.

## Where a turned-down verdict is kept

| option | why not, or why |
|---|---|
| More pages of verdicts among the log's named values | Those are in memory and in every snapshot's manifest. 65,000 verdicts with witnesses are tens of megabytes, and one verdict has no useful bound |
| Keep only the position, and judge the retry again on that cut | A `blind_spot` answer isn't a function of the cut, and shards can't go back far |
| **Keep the verdict's number in the history of turned-down steps** | That history already had every such verdict, for searches. The cost is about three bytes an attempt |

The leader counts the numbers itself, and logs the number just before the record. A new leader drops numbers that have no record, since nobody was told of those.
So the refusal "submit it again", and the clients' code that made a new attempt on it, are gone. That code had its own fault: under a key, it could record a numbered line that had been turned down.

## What "undone" means

`undo` records an ordinary change, and a controller may write its own inverse, so a mark on undos would miss some. It would also miss the same danger by another road: someone replaces the route,
and the retry puts the old one back unjudged. So a change is undone if a later one leaves anything that it wrote with another value. A resync that restates its rules doesn't.

Two exceptions keep that from refusing too much.

- **A later line of the same submission.** A file that adds a route and then moves it must be retryable. The log keeps the key and line of each keyed position for this.
- **No key.** A client that resends under a random attempt has never seen the answer, so it has no failed install to repeat, and a refusal would deny a change that it must install.
  So clients now send the key's text, and not its hash, for the gateway to tell the two apart.

Judging the retry afresh, and recording it again if safe, was the other option. It breaks "records nothing twice", and a delayed copy could then redo what an operator had taken back.

## Which ports a switch's tables know

| option | why not, or why |
|---|---|
| The leader counts the uses of every port | It would have to know the old action of each route that is replaced, which is the whole of the tables |
| The leader remembers every port ever named | One mistyped report would excuse that typo for good |
| Ask the shards | A trial goes only to the shards that its step touches, and a port may be named by a route in any of them |
| **Read the ledger, only for a port that the network lacks** | Nothing is added for the usual change. Groups, filters and shut ports come first, and the read stops when all are found. A real typo reads every route |

The check comes after the look for repeats. `set_port` up can remove the last mention of a port, and its retry must not be refused for that. The refusal is remembered like any other turning down, or a delayed copy could pass once the port was added.

A filter whose `dst` and `src` differ in family, `"ports": []` and the deletion of an absent key act on nothing too, but the formats allow them, and generated changes have them on purpose. They still pass.
In an intent or a waiver, a match that nothing can meet has no use, and is malformed.

## The promise check

The check of a turned-down change's retry is as it was before it was narrowed, and a new one holds that an undone change's retry is refused, and no other.
Seeds 7, 9 and 12, one for each mix, ran for 45 s each on loopback, with debug builds on three cores. Every promise held. There were 1,424 retries, and 154 refusals of undone changes.

## Reference

The details that the manual leaves out, as of 413c3f24.

### Retries under a key

With no `seq`, only a **key** can tell a retry from a new change. It is any text that is unique to the submission. Send the same lines again, the same way and under the same key, through any gateway and after any failover:

| the line was | its retry |
|---|---|
| Recorded | Gets its first verdict, and isn't recorded twice |
| Recorded, and a later change has since undone or replaced something that it wrote | Is refused, since installing it again is a change that nobody has judged. Later lines of the same submission don't count, unless they have been undone themselves. A retry must send those too, unaltered |
| Turned down | Gets its first verdict, even if it would pass now |
| Refused for a name that the network lacked, for want of a base, or for an `expect` or local prefix too broad for its credential | Is refused again, if its text is the same |
| Refused because its credential may not change the switch | Is judged afresh, since such a credential mustn't use up another's key. The switch's other lines were refused too |

A key does the same for lines that have a `seq`. A line is known by its place among the submission's changes, so blank lines make no difference.
Use a new key to have a change judged afresh. The log remembers each outcome for at least as long as it [retains](../docs/storage.md#retention) the history of that time.
After that a retry is refused at first, and later counts as a new change.

### Undo

- A rule that a later change has written stays as it is, even if it has the same value again, and so does one that names a removed VRF. A resync counts only for the rules that it alters.
- The inverse has the `meta` `{"undoes": SEQ, "overtaken": N}`, where `N` counts the rules that stay. A change that has been undone no longer counts as later, so
  `undo` of 2 and then of 1 takes both back. So does the other order: no rule goes back to a value that an undone change gave it. If 1 is no longer retained by then, the value before it isn't known, and `undo` of 2 is refused. A controller that sends the inverse itself must keep the `meta` for that.
- `undo` is refused while a report of the switch is [refused or held](../docs/blind-spots.md), since the next `seq` is that report's. Its own refusal makes no blind spot.
