# Broad steps beside a large outage

## The problem

While a pod or a plane is dead, a port or a default route that breaks nothing new has to clear every class that the outage has marked.
The replay example showed it, at full size, on `larkspur` seed 11. These are the cores that one thread would need to keep up:

| incident | cores | the worst of it |
|---|---|---|
| plane | 129 | A border's port takes 3.3 s |
| pod | 64 | Withdrawals on spines are `too_complex` |
| bad-default, bad-acl | 36, 31 | |
| reboots | 10.4 | A `clear` takes 3 s |
| leak, unmodelled | 5.1, 4.5 | |
| bad-deploy, spine | 2.05, 1.85 | |
| cables, nat, or none | 1.25 | |

All figures here are single runs on a loaded machine, and on the seed that was tuned to. [The manual](../docs/performance.md) has the cluster's.

## What was done

| change | why |
|---|---|
| **Summaries.** Past its first few, a switch's marks are indexed as one, on a prefix that holds them all | A step named a suspect for each marked route, on the thread that keeps order |
| **Precedents.** A class needs no lane in the sweep if it agrees with a cleared one wherever that one was read | A far pod's prefixes differ only where no walk comes |
| **One path** shows that a state keeps its deliveries, and the way back to an entry is sought depth first | A value took all ECMP paths, and a breadth-first walk all racks |
| Only the first 16 suspects of an ACL's edit get a brief search | The rest repeated it |
| A prefix with many longer ones is judged first and alone, and nested summaries are swept once | Its longer ones then follow its precedent |
| A walk stops at the floor where a longer prefix repeats a switch's colour | Every rack's prefix is on every switch |

They were measured together, not each by itself. At a scale of 0.3:

| | before | after |
|---|---|---|
| A border's port while a plane is dead | 1.0 to 1.2 s, and `too_complex` | 0.3 s |
| A spine's withdrawal while a pod is dead | `too_complex` | 0.3 s |
| All ports of a spine that returns | 11.4 s | 5.7 s |
| `larkspur` and `mesh` with no incident; bad-acl | | no change |

## Sweeps that gave up

Beside a rebooting switch, most steps of several seconds had one cause. The sweep left its 65th class to the search and gave up, and a search of the whole suspect followed.
These are seeds 11 and 12, at a scale of 0.3, with a fifth of the service's budget:

| change | gain by itself |
|---|---|
| Past 64, the classes that are left share an allowance of 16 steps of work for each class of the suspect. That is about the least that the whole search would cost | Two ports that were `too_complex` after 5 s take under 0.7 s |
| A block whose left classes keep showing nothing is compared again with no floor. The floor has one symbol for all exits, so a delivery that moved to it from a walked exit looked lost | A deny that was `too_complex` after 7 s takes 1.6 s. bad-acl needs 17.5 cores, where it needed 19.5 |

One default route on a rack is still `too_complex` there, for no known reason.

## What failed

- Letting a long sweep leave a sixteenth of its classes, whatever they cost. With bad-acl each costs 5 ms, and steps took 1.6 times as long.
- **Stopping at a repeated colour was a false `safe` at first.** It used the colour 0 for "several", which is also a plain label's. A second reader found it before it landed. 250,000 random steps hadn't.
- Listing a block's members sooner, at a quarter of the present threshold, was slower.
- Testing a region by up to 700 links for each block cost more than it saved. It stops at 64.

## What bounds it now

- **The scan.** A class costs 130 to 200 ns even when a precedent clears it, so a step over two million takes 0.3 s of a core. An incident has thousands of those. The next design must not visit each class: it could keep, for each switch, the classes in which it differs from its covering prefix.
- **An ACL on one side of a link,** or on some racks. The classes of its own pod are walked upstream through 4,800 racks.
- **A `clear`** names and sweeps a suspect for each of the switch's routes.
