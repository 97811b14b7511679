# Incidents, by action

A lost plane or pod made each broad step cost 0.1 to 15 s of CPU time, and there are thousands of such steps. This entry is about making them cheaper.
**A lost plane is now six times cheaper. No incident is within its target,** and a pod's repair is as slow as it was. A model wrote the code and the arguments, and nobody else has read them yet.

## How we knew

`replay larkspur SEED INCIDENT --scale 0.3 --shards 3 --every 50 --search-limit 100` gives CPU time by sort of step. The runs are single, on a machine with a load of 70 to 240, so a factor of 1.3 means nothing.
**No cluster was run, and nothing at full size.** Seed 11 was tuned to, and 9317 is fresh. A run stops after 25 s of CPU time, and a share says how much of the wave it reached.

| seed 9317 | cores before | after | longest before | after |
|---|---|---|---|---|
| `plane` | 108 (53%) | 16 | 0.9 s | 0.3 s |
| `pod` | 85 (34%) | 104 (60%) | 1.9 s | 11 s, past the lowered search limit |
| `bad-default` | 12 (51%) | 8 (61%) | 2.7 s | 2.3 s |
| `reboots` | 3.3 | 2.6 | 0.4 s | 0.3 s |
| calm `larkspur` | 0.61 | 0.50 | 115 ms | 152 ms |
| calm `mesh` | 0.62 | 0.47 | 37 ms | 33 ms |

`pod`'s two runs don't cover the same steps: only the second comes to the repair. Its 11 s step took 15 s before, when it was run alone. "After" also has the marks of odd exits and the racks' own zones, which are others' work.
The calm rows were taken with the last trial below. On seed 11 calm `larkspur` went the other way, from 0.47 to 0.53, so the calm days are unchanged as far as we can tell.

## What was built

Each module's header has its claim and conditions.

| change | where | by itself, on seed 11 |
|---|---|---|
| Floors by kind, one clean path, detours, the descent, and floors beside closed flows. These were measured together | `sweep/{local,claims,descent}.rs` | `plane`: a port that goes down costs 13 ms on average. It was 36 ms in two shards of four, which lacked the others' witnesses |
| One mark for a dead action. Sweeps go before the search where they can argue, and islands are found depth first. Also together | `proof/dead.rs` | The median of those falls from 10.6 to 4.4 ms |
| A switch that lost everything only joins others' paths | `only_joins_others` | `pod`: a spine's withdrawal falls from 920 to 104 ms. That build had the row above too |
| No new proof of a large layer while it has a loop | `pay_debts` | `pod`: steps over 10 ms in order fall from 70 to none. The longest was 1.7 s |
| Links that no rule names touch nothing | `note_wirings` | Not measured, since `replay` makes no edits |
| A small suspect is searched whole once most of its lanes are left | `judge_for` | No gain on `bad-default`. Not measured on `acl-tiers`, which it is for |

`sidestep`, `escapes`, `precedent` and the sweep's listing are deleted. `apart` stays: it drops marks before any suspect is made, and nothing here does that. The four crates **grew** by about 670 lines.

The descent keeps no state from one sweep to the next, so it needs no recheck. The proof's recheck covers dead actions, since each dead route must have some mark.
An audit turns a dead action's mark back into one for each route, so that it lists the same causes.

### When to prove a layer afresh

We logged the large layers that came due in `pod` and `bad-default`, 103 in all. Each of the 22 that we looked at had a real loop, which no heights can mend.

| rule | steps over 10 ms in order |
|---|---|
| None | 70 |
| A change of the layer's rules forgives its debt | 6 |
| Put it off while it has a loop | 0 |

The last was kept. It counts as a failed proof, so the wait doubles, and the fifth time the layer is proved anyway. So a loop that stays doesn't keep the layer's other marks for ever.

### What failed

- **Giving a lane to a layer with many members,** once a block has proved dear. We guessed that the 1,288 blocks of `pod`'s worst step were its moved hosts. The count didn't change, so they are probably as many suspects.
- **Hunting for cases at random.** Of 37 planted bugs that no kept case caught, 15 s each of variations caught two. Cases written from the arguments caught 18.

## Exactness

1.2 million random steps agreed with the from-scratch checker, over four builds, and 0.7 million of them on the last. Only about 40,000 had audits. That is far from the 50 million that we want.
`experiments/operators/outages.py` writes small fabrics in mid-incident for `--around`.

Of 62 new guards, 44 fail a kept case when they are left out, and four are argued to be redundant. **These have no case,** and aren't in `guards.txt`:

- in `local.rs`: no leaks, no rewriters, `is_downhill` in both its places, `leads_downhill` at a stop, lost links after an unsteady edit of a route, and other changed switches beneath a clean path;
- in `claims.rs`: an action that rewrites, and an end that is as it was;
- in `descent.rs`: a hidden layer with longer prefixes;
- in the proof: a dead action's U-turns, an unused link's zone, and both conditions of `is_off_closed_flows`.

## What is left, worst first

1. **A pod's repair.** A spine that gets the aggregate back takes 10 s, since each block compares the whole network upstream. The step really takes a delivery away, at the border, so no argument here applies. A spine's port takes 0.9 s, for 95,000 arguments.
   Suspects that differ only outside the destination could share one descent. Better still, the descent could ask the proof for a class's sites, and name no suspects first.
2. **A new path to an old loop,** inside the fence: 1 to 2 s in `bad-default`. Whether the hidden denies make the loop new is a real question about ACL entries, so it goes to the search. Only a quicker search helps.
3. **`plane`'s ports** cost 5 to 16 ms at the median, against a floor of about 1. A port that comes up visits every class that has a member at a lasting site. A list of the layers in which each switch has a height would spare most.
4. **`reboots`:** on seed 11 a spine's reload takes 4 s, for 11,000 suspects of ACL marks. Detours *around* a switch with no entries would clear each.
5. **Steps that edit filters get no argument,** and go by lanes as before. The atlas for edits of denies wasn't begun. It would be a second model of forwarding, and a trial of it gave a false alarm beside a rewrite, so first try to add an edited deny to `Change`, as links that are lost for some headers.
