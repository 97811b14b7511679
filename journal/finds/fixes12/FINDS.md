# fixes12: d10447f5..d8e96292

`script.py BINARY [--control]`, as root. Exit 0 right, 1 the bug shows, 2 no scene. The machine's load was 300 to 570.

## 1. After a restore, the end that a backup owes is dropped (class 2, WORSE than 892fd6db)

`alerts/backups-end-is-dropped.py [--retired]`, about 45 s. Shows on d8e96292 (2 of 2 for each form). The controls pass. 892fd6db and 0.7.0 are right.

**Promise.** F11 (a lost alert goes on only until the resyncs), and no false page.

**How it shows.** An outage pages. The Alertmanager becomes unreachable. A part of the outage is mended, and then the rest ends. A backup is made, and restored with all disks lost.
- Default: a rack of 1,500 prefixes that is wholly mended stays `critical` and `unsure` (watched for 75 s after the resyncs; by the code, until a waiver), while `faults` exits with 0.
- `--retired`: two prefixes. One is mended, and the other retired by a waiver that has run out. The retired one pages `critical` again, and `faults` exits with 1, though the backup has the retirement.

With two prefixes that are both mended (`--small`), the alert ends. It takes a backup made while that end is owed, so it is rarer than an ordinary restore.

**Cause.** `Alert::is_the_outage_of` wants the same `opened`, names and `loss`. The Alertmanager missed the last update, so its copy of the same outage has more destinations.
`Webhook::settle_end_of` then drops the end, and `handle_listed` inherits the listed destinations as owed.

**Idea, not tried.** Let `opened` decide where it names a step (it does here), and compare destinations only for "in the base". Two logs can have the same text for different steps after an earlier restore.

## 2. A change behind a pending opening is judged with the far end down (class 2, not worse)

`gate/opening-and-route-loop-together.py [--plan]`, about 20 s, on real kernels with an agent on every router. The gate form shows on d8e96292 (2 of 2), 892fd6db and 0.7.0. `--plan` ran once, on d8e96292. The control (route first) passes.

**Promise.** G2 and G6; G13 with `--plan`. The known issue names only a far end with no agent, an opening that isn't gated, and OpenFlow.

**How it shows.** leaf1's opening and then its new route are both `safe` and recorded, and so in a dry run. Real packets loop. As one atomic step, or in the other order, it is `unknown`.
With a third change that makes the end state safe, `plan` exits with 0, and has the route and that change in one round after the opening. The route may go first, and packets loop.

**Cause.** `doubt_far_ends` supposes the far end up only for the step that opens. Later steps see it down until the far agent reports, and nothing makes them wait for that.

## The altered tests (by reading; I built and ran no cargo test)

| Test | Was the old one wrong? | As strict? |
|---|---|---|
| feeds `kernel.rs`, `the_standard_rules_count_in_the_order_that_they_have` | Yes. It wanted a sure answer of a router whose `main` comes before `local`, which answers no ARP | Yes on order: one path, delivered by `wan`, plus the doubt. It no longer names the last switch, but there is only one. No case now has moved rules and a sure answer here; `ports.rs` has three |
| feeds `unread.rs`, `only_the_packets_that_meet_it_are_doubted` | Yes. Its dumps left one hook of a `clsact` unlisted, and took it for empty | Yes. The wanted lists are the same, and the new test covers unlisted hooks |
| feeds `ports.rs` (bridge), `eos.rs` | Only cases added | Yes |
| cluster `installs/evidence.rs`, `the_inverse_of_an_installed_change…` | Yes. It wanted no line for a sender that had yet to wait, which may have installed unwarned | Yes, stricter: an exact list, and the old "no line" is kept for a sender that waits first |
| cluster `installs/mod.rs`, `random.rs` | Only misnamed: the old `SaysNotInstalled` sent presumed terms, and is now `OfFormat1` | Yes: the same terms, seeds and assertions, and one more run. The racing test still lacks the real `SaysNotInstalled` |
| cluster `pending.rs`, `so_is_an_untimed_resync_or_a_rollback…` | Its scene was: progress for seq 2 came before the resync, which is `may_have_lost`, and the merged `note_resyncs` gives that a line of its own | Yes for its subject: the exact counts are kept, and the line can now come only from the overtaking. But the old scene is not kept with its own count |
| cluster `restores.rs`, `untimed.rs` | Only tests added | Yes |
| order, truth | This range alters no test there | - |

## What held

- A replica's tables after the second judging (`gate/fuzz.py`): 10 seeds of 25 rounds, with 1 and 4 shards and VLAN ends. Dry runs, gated lines, plans' exit codes and traces agree with the offline commands, also after undos. No panic. Only 10 dry runs met the far end's doubt; passing second judgings weren't counted.
- Harmless openings and undos with agents, static and BGP (`gate/healthy.py`), but for the first lead.
- An opening under 300,000 routes takes about 10 times as long (0.15 s to 1.5 s), but other verdicts waited 64 ms at most, also with one replica (`gate/opening-holds-up-verdicts.py`). A deny behind NAT costs nothing more.
- The date of held changes: fixes10's script in its four forms, its `mixfuzz.py` and its `resyncs.py`.
- Clients (`held/moves.py`): 2.5 million lines beside gateways that are paused or killed in turn, with TLS, gated, and with resyncs. Each had one verdict. The longest gap was 0.2 s, or 0.8 s if gated. With `--resync` the script counts 38 lines as bad, one for each `clear` after the first, which I take to be their black holes.
- A `submit` that has moved with a backlog still refuses a resync from before a restore (`alerts/moved-submit-resyncs-restored-log.py`). 892fd6db takes it.
- A listing that is refused for 20 to 40 s neither ends nor strands the cluster's own alerts (`alerts/late-listing.py`).

## Leads

- Seen once: with `ignore_routes_with_linkdown` and static routes, a harmless opening is `unknown`, and was `safe` on 892fd6db (`gate/healthy.py --ignore`). The journal has this cost, but docs/gate.md gives no way out.
- By reading: in `plan`'s `Local::judge`, a `BlindSpot` doubt of the second judging is merged into a judgement with an expected violation, and `outcome()` then calls it expected, so it passes.
- By reading: an edit that adds a link and opens its port in one step gets no second judging, since the link is looked up before the edit.
- Not tried: the gate's `reach` of an opening beside concurrent gated changes, and agents' sessions with a backlog.
