# Lowered filters are output, and can't be edited

## The problem

`import` and the agent turn a device's chains into one first-match list. That multiplies chains, splits rules and drops idle ones. A controller that then
deleted a filter, or added a permit, got a firm verdict on tables that the device would never have. Model testers had found nine forms of this (R16, R20 to R23, R25, R29, R30, R38), and each fix in
the lowering or the agent's naming had made another.

The reviewer who designed this measured it on random nftables rule sets. Deleting all of a drop rule's filters gave other tables than the real deletion in 64 of 548 cases. Two definitions of
"safe to delete" were each broken by a random test. Lowering an edited copy of the dump gave the real result in all 548.

## What was built

- A `Lowered` premise for the switch, and a premise for each filter. A filter that differs from its premise puts its match in doubt, and so does one with no premise, unless it is a deny above them all.
- `agent --propose`, which lowers edited dumps by the agent's own path.
- `Judgement.detail`, which names the broken premise and says what to run.
- The lowering no longer keeps hidden rules for a change by hand to bare.

## Where it differs from the design, and why

| design | built | why |
|---|---|---|
| A digest of each filter | The whole filter | A digest would cover VRF ids, which differ between networks that have the same VRFs. It would also have been a stored hash function. The base doubles in size |
| A premise with no digest for a used id | A filter on no port, with an ordinary premise | A shard holds only the filters of its range. It would never see the id being reused for other addresses, and so would go on denying the old ones |
| Priorities count down by one | Unmodelled rules stand at multiples of a million | Found by an old test of an OpenFlow table miss. A new filter renumbered the unmodelled rule below it, and a change that alters such a rule is `unknown`. So no proposal could have been firm on such a switch |
| R48: a premise that outlasts `clear` | The declared interfaces, which do already | No new kind of stored key, and nothing for `load` to add. The price is that `set_interfaces` can now alter a verdict |
| R14: on any router with no next-hop objects | Also with no daemon's route | Otherwise every shut under BIRD's or FRR's ECMP would be `unknown`, though the daemon mends it. With an agent the gate's `pending` covers that case |
| R1: `unknown` at the gate | A refusal there, and `unknown` from `check` | The gate's inventory already follows filter ids, and answers by refusals. It could not go in the engine, since a shard may hold none of the switch's filters. All proposals now wait for a new leader's first reading of the inventory |

## Cost

`check` in the dev profile, with one switch of plain denies, and 2,000 steps of which half add a deny. Each figure is one run, in CPU seconds.

| filters | load, 0.6.0 | load, now | the steps, 0.6.0 | the steps, now | memory, 0.6.0 | memory, now |
|---|---|---|---|---|---|---|
| 10,000 | 0.03 | 0.09 | 0.04 | 0.04 | 40 MB | 50 MB |
| 40,000 | 0.15 | 0.30 | 0.08 | 0.10 | 67 MB | 104 MB |

A step looks only at the filters that it writes. The premises about routes have an index of their own, since several questions used to scan all premises.

## The test

`feeds/tests/feeds/packets/edits.rs` draws rule sets and four edits of each. It tells each edit by hand and as an edited dump, installs it, and sends real packets.
The edited dump's tables must equal a fresh import's but for the ids. It uses `import`'s difference; `--propose` itself has scripted tests in `cli/agent/proposals.rs`.

With the `Lowered` premise deleted it fails at seed 0. With it, 166 seeds pass:

| after | probes | unknown |
|---|---|---|
| An edited dump | 77,101 | 6.2% |
| A deny by hand | 25,551 | 6.9% |
| Any other edit by hand (150 of them) | 17,990 | 16.2% |

**A wrong guess.** The test first took a deny with no `ports` for one rule in a prerouting chain, and seeds 21, 83 and 148 disagreed. In the model such a filter also covers what the router itself sends.
"Exact by construction" holds only if the user installs the deny for those packets too.

## A rule's other pieces

At first, deleting one piece of a rule by hand put only that piece in doubt, though the device can only have lost the whole rule.

| option | result |
|---|---|
| Doubt the whole switch | Every shard would still have to learn of the deletion, and all the switch's traffic would be `unknown` |
| A new claim that lists a rule's pieces | A new stored format, and nothing for bases that exist |
| Tell the pieces by their ids, which `import` already numbers | **Chosen.** A shard also notes the filters with negative priorities outside its range, and the leader sends it their changes |

After the 17 such edits of the packet test's 16 seeds, 314 of 2,037 probes are `unknown`. A step that writes one piece now looks at all of its rule's. That cost, and the shards' added memory, weren't measured.

## Left

- A used id is kept while any lowered deny or unmodelled rule overlaps it. Under a policy of `drop` that is for ever. Passing over wide denies was weighed on paper: a ban that such a deny hid for a while would lose its mark.
- IPsec policies can't be proposed, since `ip xfrm policy` leaves out the masks that the agent reads.
