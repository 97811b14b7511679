# The bugs that were known at 09f60b3, at aa08ad1d

By a model's reading. Nothing was built or run. Few journal files name a row, so most were matched by script or symptom.

| section | mended | partly mended | open: no fix | open: tried and failed | open: not tried | ruled no bug, or speed | no evidence |
|---|---|---|---|---|---|---|---|
| 1. Lost data | | 1.6 | 1.1–1.3 | | 1.7 | 1.4, 1.5 | |
| 2. Wrong answers | 2.2, 2.3, 2.5, 2.6, 2.8–2.11, 2.14–2.16, 2.24–2.27, 2.38, 2.43, 2.45–2.47 | 2.1, 2.4, 2.7, 2.13, 2.17–2.21, 2.29–2.34, 2.37, 2.39, 2.42, 2.44 | 2.22, 2.36, 2.41 | | 2.12, 2.23, 2.28, 2.35 | 2.40 | |
| 3. Hangs | 3.10, 3.12 | 3.1, 3.5, 3.8 | 3.4 | | 3.7, 3.9, 3.11, 3.13, 3.15, 3.19 | 3.2, 3.3, 3.6 | 3.14, 3.16–3.18 |
| 4. Security | | 4.4 | 4.1, 4.2, 4.5 | | 4.3, 4.6–4.10 | | |
| 5. Other promises | 5.5, 5.16 | 5.1, 5.3 | | | 5.2, 5.10, 5.12–5.15 | 5.4, 5.6–5.9 | 5.11 |
| 6. Weakened tests | 6.1, 6.2, 6.7–6.10, 6.12–6.14 | 6.3–6.6, 6.15, 6.18–6.21 | | | | 6.11, 6.16, 6.17, 6.22 | |
| 7. Issues | 7.1, 7.2, 7.5 | 7.3, 7.4 | | | | | |
| 8. Flaky tests | 8.1, 8.2 | | | | | | |

"Not tried": the manual or the code still has the limit, and no attempt is recorded. Several are meant, but have no ruling.
No whole row is "tried and failed". The rests of 2.7, 2.18 and 2.42 are.

## Losses and wrong answers that aren't wholly mended

Files are in journal/bugs/ unless they have a path.

- **1.1, 1.2** Old copies of most disks, and a recovery from a minority, still lose changes. Argued: no copy is left. Having a surviving gateway notice a rollback wasn't tried. losses-with-no-fix.md
- **1.3** So does a restore. Listing the lost changes from `set-aside` wasn't tried. losses-with-no-fix.md
- **1.4** Empty folders still found a new cluster, which is ruled no loss. It can't erase or mix with the real log now. history-identity.md
- **1.5** A held report with no sender can still go. Ruled no loss, as it was never acknowledged. journal/promises-settled.md, N27
- **1.6** A fast clock no longer ages the history. No evidence of work on `max_mib`. clock-ages-history.md
- **1.7** Old damage still shows only at a start or a read. Nothing was tried, but a backup that meets it now stops the node. error-kinds.md
- **2.1** A failed gateway is `unknown`. One that no packet has been sent to, or whose entry has yet to fail, is still `delivered`. neighbour-entries-unread.md, cable-between-bridges-pulled.md
- **2.4** Netfilter's BPF is noticed, except another namespace's or user's when the agent has neither `CAP_SYS_ADMIN` nor `nfnetlink_hook`. The latter was never tried on a real kernel. bpf-on-netfilter.md
- **2.7** The gate refuses such a route, and a report is `unknown`, but still `safe` after a `clear` or on a hand-written base. Marking those ports down made false black holes, and was undone. reported-route-by-a-management-port.md
- **2.12** An unmodelled rule's drops are still only a warning. No attempt, ruling or journal file.
- **2.13** Both listed cases are mended. With no agent, a link that an edit removes stays declared until a `delete_local`. local-prefix-outlives-its-address.md, former-link-stays-local.md
- **2.17** The listed case is mended. Changes still pass if the blind switch has begun to deny or deliver by itself (argued: a fix would stop harmless changes), or if they only move a loss (no fix built). blind-upstream.md, blind-switch-acts-by-itself.md, blind-fault-masks-new-one.md, blind-small-passes.md
- **2.18** EOS's ACLs and IPsec's exemptions and masks are read or doubted. VLAN bridging and a flow's later packets are beyond the model. Three tries at impossible sources gave false faults or too many `unknown`s. what-no-dump-shows.md
- **2.19** The TCP reset is `unknown`. A `meta protocol` that contradicts its rule is still misread: only nft's bytecode shows it, and no reader was built. tcp-reset-for-one-family.md, what-no-dump-shows.md
- **2.20** A dump that only one folder lacks is doubted. One never collected is still a note, since it looks like no firewall. dump-missing-on-one-day.md
- **2.21** Premises make such a change `unknown`. A base from an earlier release has none until it is imported again. tables-worked-out-from-a-dump.md
- **2.22** One dump can't tell a withdrawn subnet from an unannounced one. Declaring neither was rejected on paper. withdrawn-subnet-looks-local.md
- **2.23** Still no SONiC device, and no real packets through VRFs, VLANs, bonds or tunnels in that test. No evidence on FRR's fall-through. No journal file.
- **2.28** A watch that resumes without `log` still misses a restore (docs/api.md). No attempt or journal file.
- **2.29** A drill under another name is silent. Under the real name it can post after resyncs, since it looks like a real move. restore-and-the-webhooks.md
- **2.30** Alerts keep firing through a restore, but for the README's cases of lost prefixes. With every disk lost, a plain receiver gets only whole groups. restore-and-the-webhooks.md
- **2.31** A 401 or a wrong Alertmanager URL shows. A plain receiver's 403 or 404 doesn't, since healthy ones answer so too. wrong-webhook-looks-healthy.md
- **2.32** Second outages page. Left: some under a broad cause, past 250,000 rules or 1,000 routes, and what the sample of a `too_complex` class misses. ended-alarm-mutes.md, broad-cause-hides-second-outage.md, fault-in-a-large-graph.md
- **2.33** Alerts take the newest verdicts first, and look through all retained history. In a storm a page still waits if its rule was replaced, or many faults stand. pages-wait-behind-others.md, outage-amid-a-storm-waits.md
- **2.34** A list that may lack a fault says so, as ruled. Dates and blame stay `unsure`. quick-list-passes-for-whole.md
- **2.35** Those typos still pass. The formats allow them, and this round has no attempt or ruling. journal/keys-and-typos.md, which is older
- **2.36** The cycle may still never have existed. The ruling, to only suspect it, was tried and undone, as it missed a real loop. A test shows that the same reports fit both truths. unsure-cycle.md, unjudged-close-changes.md
- **2.37** An audit follows `unchecked`, as ruled. A fault that has ended is still missed: argued to be as hard as satisfiability. unjudged-close-changes.md
- **2.39** A slow wave has none unchecked, and a fast one 5,618 of 23,937, where it had 11,062. Telling rewritten addresses apart wasn't tried. many-rewrites-unchecked.md
- **2.40** Unchanged. The contract rules out phantoms only for sources that report progress. journal/promises-settled.md, N29
- **2.41** A change that comes and goes between two polls is missed, and no polling can see it. The delays, and the neighbour that declared nothing, remain with no attempt recorded. change-between-two-polls.md
- **2.42** Mended at a burst's start, and not in its midst. Sending one report at a time slowed an alarm from 0.1 s to 4.1 s, and was undone. reports-overtake-a-collision.md
- **2.44** NAT ranges and IPVS's servers are doubted. The targets of NAT by a map with a random key aren't, and no attempt is recorded. nat-to-a-range.md, what-no-dump-shows.md
- **5.3** A repeat past the retention is still refused if a later change altered its rules. Argued: no bounded store can tell. old-repeat-refused.md, retry-not-recognised.md
- **5.4** Still refused once retention has dropped the verdict, which the ruling allows. key-forgotten.md
- **7.3** Some stock rules of ufw and Kubernetes are mended, and Docker's cast no doubt. ufw's ICMP stays `unknown`. No evidence on firewalld, Calico or OVN. stock-rules-cast-doubt.md
- **7.4** A withdrawn prefix pages once, and an undeclared port mostly as a warning. The agent passes on its observer's error. Where agents run, a gated edit that adds and uses a leaf is `unknown`, on purpose; no evidence of a fix for the empty leaf. withdrawn-prefix-pages-for-each-switch.md, undeclared-port-is-critical.md

## Caveats

- 2.3 never ran against a real NIC. 2.8 (bbcd0138), 6.1 (d7bbc1b6) and 6.12 (263cdc30) go by the code and commits, not the journal. 7.1 was mended before 09f60b3.
- 3.1, 3.8, 3.10 and 3.12 got the ruled bound on work. A step can still take minutes, and loading has no bound. 3.5 never showed again, so the mended cause may not be its own.
- 4.4: a node's credential only reads at a gateway, but can still do all that the row says in the nodes' protocol.
- 6.3: the two tests that suit the engine in service are back. 6.4 to 6.6 and 6.15: the strict checks are back, in part as expected failures.
