# Finds of the tester `record9`, at 892fd6db

Unchanged release build. The machine's load was 120 to 280. Paths are under `crates/`. I found no lost change and no wrong verdict.

## Rerun the recorder on another binary

    TMPDIR=/tmp/NAME python3 recorder/all.py BINARY --jobs 4

It takes about 10 minutes on 4 busy cores, prints `held` or `FAILED` for each of 20 runs, and exits with 1 if one failed. `--only NAME,...`, `--seed N` and `--seconds N` vary it.
It needs root, an existing `TMPDIR`, `unshare`, `ip`, `nft`, `/dev/fuse`, `c++` and libfuse3's headers. It tolerates a final `faults` that takes over 30 s (K58), and doesn't fail on find 1's delay alone.
I ran it whole once: 18 of 19 held. The wave failed, which gave find 1, and also showed that its checker ignored `other_positions`. That is mended, and `rich-removals` was added.

## 1. After all log nodes lose power, late findings wait for minutes

- **Script:** `power-cuts-hold-up-late-findings.py` (65 s; `rig.py` beside it). **Class 3.** T5, L2; T10 is kept, but late. Default settings.
- **How it shows:** a timed `overlay` wave of 200 changes a second on 461 switches. All log nodes are killed twice, and lose their unsynced file `time`, as at any reboot.
  Some 2,000 late reports and every open suspicion then wait, while one verifier thread is busy. In one run it used 120 s of processor in 120 s, so load isn't the cause. Reports still waited then, and in another run after 145 s.
  Real loops and black holes are only `unknown` (`stale`) meanwhile. It showed 3 of 3 with the script, and 2 of 2 with real power cuts (FUSE). With `time` kept, all ended within 10 s, 3 of 3.
- **Known?** That changes are `unchecked` after a reboot is documented, and so are late findings that take seconds. Minutes on a small, idle cluster are not.
- **Cause** (two profiles, and reading): the time goes to `History::audit` (rewind/src/audit.rs), which audits the unchecked changes again by halves, up to 2,048 times. `MOST_WORK` doesn't stop it in time.
  My guess, not checked: `engine.work()` misses the proof's audit (`Surveyor`). Audits go ahead of rewinds in the one main lane (order/src/review/reviewer/passes.rs), so all late findings wait.
- **0.7.0:** milder. Its suspicions ended within 40 s in 3 of 3, with at most 20 s of processor for a verifier. But 20 to 570 late reports lingered, so the script exits with 1 there too. fdfba016 is like this build.
- **Fix:** bound that audit by all its work, or run it beside the rewinds.

## What held

The list of promises is shared/PROMISES.md. `load.py`, `cload.py`, `brief.py`, `deploys.py` and `wave.py` are earlier testers', with their checkers. I added power cuts to their rig. The other checkers are mine.

- **The earlier recorders,** 16 runs with 3 and 5 log nodes, about half with a power cut at every stop of a log node. They had kills, pauses, one-way cuts, splits, old and empty disks, replaced nodes, restores, retention, TLS, deploys and crowds.
  They check D2-D7, O1-O7, V5-V9, V12, V18, V20, G1, G3-G7, G9-G12, G15, K1-K3, T2, T3, T9, T10, T12, T13, S1, S4, S5, I1, I6, F1, F2, F12, H1, H3-H7, R1, R2, L2, L5, C1, C11 and C13.
- **`rich.py`:** over 100 clusters and 35,000 positions, on random networks with tunnels, NAT, leaks, ACLs and up to 30 or so intents, under about 600 faults. Reports, gated changes, dry runs, undos, resyncs, edits and new intents.
  Verdicts, kinds, intents and `expected` equalled `--from-scratch` (about 2% timed out, and weren't compared). Over 10,000 witnesses were true on my own walker, as were traces and diffs. Exports and searches by prefix were right.
  With timed lines and stalls, among edits, new intents, `expect`s and removed switches, no fault of the true order was missed. In the runs that had the walker, no alarm was a phantom.
  That includes narrowed filters before a first rewrite, and 14 replicas that were built again after a leak. With premises, nothing passed that `check` calls unmodelled. `--lie 1` plants three lies, and all were caught.
- **`ifuzz.py`:** 44,000 steps with up to 100 intents and edits equalled `--from-scratch`. Only 1,100 were on networks of 90 switches or more.
- **`audits.py`:** 5,500 audits had the from-scratch checker's kinds, intents, losing and looping switches.
- **`plans.py`:** 220 plans, and 38,000 steps in random orders, were safe or expected.
- **`blind.py`:** over 800 dry runs that passed beside a blind switch also passed with eight random tables for it.

Not covered: pages, wrong clocks, real agents, the proxy, full or damaged disks, and slow readers.

## Leads

- K58 needs no failover: 1,700 changes on ten switches, 12% with `expect`, cost a sweep 8 s of processor (0.8 s without `expect`), as in 0.7.0. With faults too, `faults` had no answer for 90 s in 3 runs, and one sweep had used 24 s.
- One change got a late finding, and later a withdrawal of the same kind. The witness was true, but not new by that change. `history` would go on calling it `unsafe`.
- 86 steps on 6 switches with rewrites and 100 intents take `check` 13 s, and `--from-scratch` 3 s (`ifuzz.py`'s seed 11307, before I added removals).
- With premises, a cluster said `unknown` twice where `check` said `safe` (N11 allows it).
