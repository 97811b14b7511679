# Which deliveries a step moves

This is of [the engine's successor](one-engine.md), as it stands once that is joined to the cluster again.

## The problem

The proof names the headers that may have a new loop, black hole or inconsistency. Intents and `diff` ask something else: a deny on
an edge port has none of those, and still takes a delivery away. Sketches used to answer that. Without them, a broad step sent every
class of every intent in range to the walk.

## Options

| option | outcome |
|---|---|
| An idle step moves nothing, and any other moves all that it touches | Not built. Idleness is one bit for the whole step. A rack whose uplinks come back loses marks, and would move every class for every intent of its pod |
| Have the proof's upkeep record a cube wherever it now clears that bit | Not built. It needs a hook in a dozen places, and most are about heights, which don't bear on deliveries |
| **Read the causes off the step and the marks, each with its switch** | Chosen. The one hook is a list of the marks that went |

A step changes no colour. So an entry whose paths meet no mark, on either side, is denied just what its colour and its class's exits
deny. If the paths meet no edited filter, and no edited rule that does more than choose among links, then its exits of both sides are
still there, and the proof has held them against each other. So it fares as it did.

Each cause has a switch, and an intent's [range](intents.md) holds all the switches that its paths meet. A rack that is cut off has a
mark for every header, and concerns only the intents whose range has that rack.

## What to watch for

- A ghost may hide an outer mark after the step and not before it. So only a route of both sides hides one here.
- The range of a `not_reach` leaves out a switch whose ACL denies all of its headers, and that ACL may have the mark. Those intents go
  by the causes at every switch.
- A filter that only entries meet has no colour, so a change among its links counts as a cause.

## Result

`larkspur` at a tenth of full size, with 10,000 intents and 3 s of its wave: the 60 broad changes sent no class to the walk, and the
60,000 narrow ones sent 478.

At full size the first 7,000 changes sent 3. That run was cut short by three broad steps that took 19 to 36 s each, with no class
walked for an intent, so it gave no times to hold against 0.5.0's. Declaring the intents took 47 s of CPU on a busy machine. Making
ranges is mostly looking up fans.
