# The engine says what was delivered

[A later design](a-header-is-owed-until-it-is-delivered.md) has replaced these rules. This amends the [reference for sweeps](pages-from-what-is-owed.md#reference). A model tester found 24 wrong pages and silences, and most had one of two causes: sweeps guessed from rules what was delivered, or followed one witness for all findings.

## What is owed

| question | rules nominate | the engine says |
|---|---|---|
| Did a claim that ends deliver anything? | Claims on a switch with filters. Without one, a claim is a delivery | `delivered_by`, before the step |
| What else did a step lose everywhere? | Destinations that are rewritten or diverted and now have a loss, for steps that were unsafe or altered such a rule | `apply_losing`: the exact headers, less a link's own addresses by the audit's rule |
| Is a debt paid? | A claim, unless it is another switch's local prefix around the debt | `delivered_by` for a claim's debt, `undelivered` for exact headers |

A sweep reads its steps once to nominate, replays them on an engine with no proof, and reads them again only if the engine had something to say. A network with no filters and no rewrites needs no replay.

The replay and the payments each get a million visits of a vertex. Past that, the older guesses stand in (`Said::lost.unknown`), and `HopcheckUnchecked` fires for 15 minutes. An unpaid debt with no loss is silent, so payments past the bound only wait.
So it fires if a sweep had over 10,000 witnesses while a fault was expected, since one that is left out may have narrowed that.
The leader has no engine, so its account ahead of the sweeps, which matters only if the log is lost in between, still guesses. The cost at full size wasn't measured.

Loading the ACLs into the sweep's own plain tables was dropped on paper: it would have been a second engine.

## The judge

`paging/judge.rs` knows no rules, root causes or sweeps. For 30 headers it notes whether each of the from-scratch checker's findings began under an `expect`, and whether the header was delivered. It then holds the webhook's alerts to that.
Its networks have a border with an ACL, NAT, tunnels, a declared bridge and an intent, and its histories have edits, waivers, failovers, shard cuts and sweeps at any moment. Its author also wrote the fixes.

The suite runs 90 seeds, and the same with a firewalled rack. [What is left](pages-that-stay-wrong.md) has the failures that are known. The fourth session ran 4,000 histories. Earlier fixes were made against the first 1,000 seeds, so the second are the fairer measure.

| seeds | plain: silent, needless | firewalled: silent, needless |
|---|---|---|
| 0 to 999 | 0, 0 | 7, 4 |
| 1,000 to 1,999 | 2, 8 | 16, 17 |

The plain silences are seeds 1466 and 1801, and weren't traced. All but three failed before that session's fixes too. In firewalled 1459 and 1665 a rack is back after an expected loss and its routes aren't, which now pages by design: the judge lacks that rule.
Firewalled 1910 is a new silence of a translated address, and wasn't traced. No test has the seeds of the second thousand: set `HOPCHECK_FIRST_SEED` and `HOPCHECK_SEEDS`.

On the old code it failed, but that run had two mistakes of its own, and wasn't repeated without them.

It takes either answer in three cases: a later `expect` covered the header, its delivery ended by a deny (other than a rack's own that has since been lifted), or a prefix with a missing route has come back.

The older `paging/model.rs` restates the sweep's rules, and so had finds 4, 6, 18, 23 and 24 built in. It now has the new rules, and still demands equality on the same seeds.
