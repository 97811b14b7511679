# Rewrites in the proof

This is of [the engine's successor](one-engine.md), as it stands once that is joined to the cluster again.

## The problem

At first every rule that rewrites was a mark of every flaw, an exit and a leak, and its riders were whole suspects. That is sound and
short. But one DSCP mark matches every destination, so on draws 2, 7, 10 and 12 of `family`, 85 to 100% of changes were suspects. The
million tunnel routes of `overlay` would have been a million marks for each broad change.

## The options

| option | why not, or why |
|---|---|
| Pass over a mark while no filter reads its field, as 0.5.0 does | It helps marks alone, and one reader anywhere ends it. Not built |
| Keep, for each mark, a copy on every header that is rewritten into it | One fault on a default route would copy itself to 100,000 classes, and again at each repair. Not built |
| Give tunnels heights and colours, like links | A label of one class would rest on another's, so each relabelling would have to find its dependants. Not built |
| Keep no mark, and follow a touched header through its rules at each step | Chosen. Nothing is kept but an index and where each tunnel ends, so little can go stale |

Following is affordable because most rewrites are *apart*: no link leads to them, so no path forks before them. A route that denies or
rewrites now gets a height only if something leads to it, and that is the test. It also frees a tenant's default `deny` on every rack,
which would otherwise be a mark for each rack and host.

## What it gained

One engine, on a busy machine, for the first seconds of the wave. Other work on the core landed between the two measurements.

| network | size | suspects before | after | cores before | after |
|---|---|---|---|---|---|
| `family`, seed 2 | a tenth | 85% | 0.2% | 3,300 | 2.9 |
| seed 7 | a tenth | 100% | 1.3% | 7,100 | 37 |
| seed 10 | a tenth | 98% | 3.0% | 57 | 0.9 |
| seed 12 | a tenth | 97% | 0.2% | 92 | 3.0 |
| `overlay` | full | | 7.7% | 1.8 in 0.5.0 | 2.9 |

## What failed on the way

All of these are at a tenth of full size, on a busy machine.

- **Rewrites that lead to each other** multiplied marks until the comparison with the oracle all but stopped. A rule now has a small
  allowance of further rules, and a mark of every flaw swallows those under it.
- **Tunnel ends leak the fence**, since `decap` delivers a packet that has one header. Each end was a suspect of every broad change, and
  each change of a rack's block looked at every switch: a cleared route took 88 µs on average. Remembering one answer for the whole fence
  gained nothing, because some hidden deny always differs somewhere. Keeping the cubes where they differ brought it to 31 µs.
- **Null aggregates** are quiet marks, and count for a rewritten packet, whose own header may be wanted. A port that went down in a pod
  then made suspects of all its tenants, for 0.4 s. A tunnel's class has an exit, so its loud marks say the same more narrowly.
- **A header inside the fence** can be wanted just because its tunnel was delivered whole, before a step made that exit a `decap`. The
  oracle found that one.

## What is left

A leaked default route is the hard case. The core shares work among longer prefixes only for a packet as it starts, so a leaked packet's
are searched one by one: 15,000 cubes for one broad change. Going back from the changed switch spares most changes that, but not one
that sends packets to the leak. `overlay` is still slower than in 0.5.0: a cleared route takes 40 µs, and a broad fault
makes a suspect of each tenant that can come to it. Tunnels with two ends need a proof that both ends deny the same.

## Reference

The details that the manual leaves out, as of 413c3f24.

### How they are judged

To [the proof](../docs/engine.md) of its own class, a rule that rewrites is an exit. What becomes of the new header is looked up only when a
step touches the old one or the new.

1. **Forward.** A touched header is followed through the rules that rewrite it, and takes on the marks that its new headers meet. A
   tunnel is followed to the switch that ends it, and the inner header from there. If nothing is marked, the step is safe.
2. **Backward.** A step's *preimages* are the headers that are rewritten into touched ones. They are looked at if the new header meets a
   mark or may end otherwise than it did, and can come to a changed switch.
3. **Apart.** A rule that no link leads to comes before any fork, so its packets fare just as the new header does. That holds for a
   mark at edge ports, and for a tunnel from a rack to one other that delivers. Such a rule costs nothing until its own switch changes,
   its tunnel's end does, or its packets meet a mark.
