# Watches and losses across a restore

## The problem

A watch resumed by position alone. After a restore from 6 to 2 it waited for 7, and printed nothing for the new 3 to 6. `log restore` named a Raft index, which
no user has seen. Both tests in `tests/cli/upkeep/restores.rs` hang on 0.5.0.

## Telling that the log is another

These were weighed on paper.

| option | why not |
|---|---|
| Notice that the latest position has gone back | The console did this. It hasn't, if the new log grew while the client was away |
| Start the new log's positions far above the old | Nobody may know how far the old one got. Nor would a watch learn what is void |
| Keep the generation in the cursor, and in the log where each restore left off | Wrong if a second restore is of a later backup than the first: the new log has never heard of the cursor's generation |
| **Keep the whole list of restores in the cursor** | Chosen: about 20 bytes for each, and the last shared position is exact |

The first leader of a generation logs where it starts, before it gives out a position. The gateway compares the lists, so every client gets the same line and
needs only to send the text back. The line is a notice, with an empty `switch`, since programs written for 0.5.0 take any line without `result` for one.
Ending the watch with an error would have been simpler, but the manual says that it outlasts any outage.

## Saying what was lost

The command applies the restored log to a ledger, and so can name its last position and that step's time. How far the old log had got is on no disk
that it can count on. So a leader tells gateways and verifiers its position with each write, and they tell the leader of a new generation. A gateway's figure
covers every change that it acknowledged. If all of them restarted too, `status` says only where the loss begins.

## Not done

- The lost changes aren't listed. The other log nodes have them in `set-aside`, which nothing reads.
