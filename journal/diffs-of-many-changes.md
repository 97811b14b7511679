# Diffs of many changes

The benchmark timed audits and diffs in one row. Once it told them apart, both diffs over one second of a small wave (1,000 changes, scale 0.1) had no answer after two minutes.

## Causes

1. A changed ACL has another symbol on each side, so the sweep left every class that passes it: 202,461 of about 203,000.
2. Each class was walked from everything upstream of any changed switch. Finding those wasn't counted in the diff's work.
3. Work went in address order. So a dead rack's IPv6 prefixes were never listed.
4. At full size, one class of a dead aggregation switch was past the work limit. The diff listed nothing, and said that too many destinations differ. An earlier seed hadn't shown that.

## What changed

An area is swept as if no filter had changed, and then once for each changed match. A class is walked only upstream of states whose deliveries differ.
The classes of all areas are ranked by how narrow their change is. A class that is too complex is cut into pieces.

`time_questions` on `larkspur`, one thread, single runs in processor time on a busy machine. A star means incomplete.

| row | before | without any sweep, by mistake | after |
|---|---|---|---|
| Scale 0.1, 300 changes | | 1.8 s | 0.3 s |
| 600 changes | | | 0.7 s |
| 1,000 changes, one a filter for every destination | 512 classes in 6.5 s, and no end in 19 s | 512 in 4.1 s | 512 in 0.35 s, and 12 s\* |
| A dead aggregation switch | 1.1 s | | 1.1 s |
| A dead rack | 8.6 s\*, 3 groups, all IPv4 | | 7.8 s\*, 8 groups, both families |

At full size (seed 4101), pieces took the aggregation switch from 12 s\* to 20 s and complete, the second in the dev profile. No entry loses anything.
A dead rack took 34 to 49 s\*, and 600 changes 9 to 11 s\*. The diff of 20,000 changes hadn't ended after 100 s. A cluster's leader does this in 16 parts, after loading each.

## What failed

- **Pieces for every class that is too complex.** Two of a dead rack's hosts used up all the work. Now a class is cut only while the diff can still be complete.
- **A sweep for each wide filter.** Each costs as much as the area's. Past twice the area's classes, they share one.
- **Walking fewer entries changed the example's path,** since ties go by the graph's numbering. The random test saw that. The example's entry is now walked by itself.

The random test now also joins five steps, and has an engine with a tiny work limit. It passed on 3,120 cases. It caught a piece that was skipped, and failed more with each of five other planted bugs,
though it had a failure of its own at that time.

## What is left

- An entry that loses every destination has millions of classes, and a diff counts only those that it walks. The sweep can't tell whether an ACL passes anything, so its count would be an upper bound.
- The leader loads the tables for each diff, and runs two at a time. So ten engineers' diffs can't take 5 s. Shards could do it on snapshots, given the step that takes them back to the earlier cut.
