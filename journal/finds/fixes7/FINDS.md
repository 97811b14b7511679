# fixes7: fdfba016..0951916a

Each script showed at least twice on 0951916a, and its `--control` passed. Load was 300 to 900. All need root; 6 needs finsy.
lab.py, fabric.py, rig.py and scene.py are earlier testers' rigs, unchanged.

| n | class | script | fdfba016 | 0.7.0 |
|---|---|---|---|---|
| 1 | 2 | reused-seq-keeps-lost-pending-value.py | not run | shows |
| 2 | 2 | failover-calls-gated-change-unchecked.py | right | right (its undo lacks `--not-installed`) |
| 3 | 2 | stepped-slow-clocks-raise-phantom.py, stepped-slow-clocks-hide-loop.py | right | right (the first; the second wasn't run) |
| 4 | 3 | newcomers-prolong-the-wait.py | right | right |
| 5 | 2 | untimed-resync-overtakes-install-unseen.py | not run | shows |
| 6 | 2 | meta-makes-change-a-proxys.py | not run | shows |
| 7 | 5 | late-read-install-takes-seqs.py | shows | right |

## 1. The agent still keeps a value that a restore lost, if its seq is used again
Promise: B2, and gate.md's "no order or failure of installs makes a fault that no verdict showed".
The agent is away during a restore. An untimed report, or with `VOUCH=1` a gated change after `switch vouch`, takes the lost `seq`. The agent's resync then has the lost value, a change that
depends on it is `safe` and `clear`, and a real ping loops.
Cause: `Mirror::handle_last_seq` tells a restore only by `last_seq` being lower. The reading is `after: self.seq`, so the new change isn't even seen. The log's lineage would tell.

## 2. A new leader calls an ended gated change `unchecked` (new)
Promise: agent.md (that line is for a change that was made before the install), B9.
X is pending on an agent's switch. An overlapping gated Y is undone with `--not-installed`. After a failover, Y gets an `unchecked` line.
Cause: gate/src/installs/stored.rs:333 takes every replayed step that is no longer pending for a report. `time_us?` in `TimedReport::of` used to keep gated ones out.

## 3. Slow clocks that are stepped during the new hold are believed: a phantom, and a missed loop (new)
Promise: time.md, "Most are behind ... never been level ... their changes are `unchecked`"; T2, T3.
Clocks are 8 s slow, and are stepped right a second after a source is first heard. A late finding reports a loop that never was. In the second script, a real loop of 0.5 s is suspected and then plainly withdrawn.
Both had `unchecked` lines before. The journal's Cost admits it, but time.md and known-issues.md don't. The clocks are outside the configured error, so only time.md's row covers this.
Cause: order/src/clock/gains.rs and `awaits_clocks` take any shrinking of the lag for a backlog that drains.

## 4. Each newly heard slow source prolongs the hold, to 30 s (new)
Promise: time.md, "a quarter of the lag or 2 s, and up to 30 s while it shrinks".
Sources that are 10 s slow are first heard 1.5 s apart. No lag shrinks. The first one's change waits 29.8 s, where it took 0.1 s.
Cause: the `None` arm of `note_gain` extends the one shared `gaining_us` for every newcomer.

## 5. An untimed rollback or resync overtakes a pending install in silence
Promise: agent.md, "if any switch makes an overlapping change before the router has installed one, `watch` calls that change `unchecked`".
An agentless switch reports a change with `meta.undoes`, or with `RESYNC=1` as a whole table. The two switches' tables loop for 3 s, all verdicts are `safe`, and there is no notice.
Cause: `is_install` in `TimedReport::of` leaves those out on purpose. The manual doesn't say so. Related to, but not the same as, the open connect6/proxy-resync-hides-loop.

## 6. A sender's own `meta` makes its change "a proxy's"
Promise: gate.md, Installs; formats.md, `meta` is "any JSON".
With `"meta": {"controller": "192.0.2.5:6653"}`, connect6's find 1 is back: the proxy's resync ends the clear change, the opposing one is clear, and they loop.
Cause: `is_a_proxys` in gate/src/installs/steps.rs goes by a key that anybody may use.

## 7. An install that the agent reads late takes two seqs
Promise: agent.md, "Confirms it, which takes no `seq`". With the agent paused for 0.3 s, the next change gets seq 5 in place of 3.
Cause: reporter/mod.rs:254 sends the undated marks before the mirror drops the pending values from `ops`. The marks may be right to send. Then the manual and the test below are wrong.

## Second reader's rulings

**`notices_of` (searches.rs): right, and as strict.** It matches what the product's index does (ledger/src/late.rs:120). The added notices are required as well as allowed, by `shown_among` and `has_result`.
A verdict with no position matches no run, since `None < Some`. It takes `other_positions` on trust, as it did a notice's switch and `seq`.

**`installs_take_no_seq_so_a_controller_can_count_for_itself` (3423aee1): a little less strict, and not wholly right.** The allowance is bounded by two and needs real marks. But it doesn't check that they are the last route's,
so it excuses marks of the fourth install, which the old test caught. And by find 7, a late read of installs 1 to 3 still fails `assert_eq!(pair.seq(), seq)` in the loop, so **by reading it can still fail CI on a busy machine**.
Either send no marks for pending values, or correct the manual and have each turn count only lines that aren't marks.

**released-format.txt: right, and as strict.** 3423aee1 doesn't touch it, so I ruled on all its changes from 62fe8025 to 0951916a, which include 9b47d2e0 and 12d9e9f0. No line is removed, and 21 are altered.
Each new field has a default, its own or its type's, and is in JSON, or is `#[serde(skip)]`. 0.7.0's faults and messages have no `deny_unknown_fields`. `Webhook.sent_ends` is now stored, under a default.
`Packed.has_rewrites` is renamed in place, with the same bytes, though it is now true for more steps. By reading only: I ran no mixed cluster.

## What held (scripts in held/)
- presence.rs: `Load` by grpcio with and without the header, between cancelled calls, by Node's http2 and by the command; direct, and through HAProxy in tcp and h2 mode. With TLS too, but for Node. No warning in the log.
- Timers: 18 pauses of leaders, each failover within 1.2 s. A killed leader was then replaced in 0.22 s. A cut-off leader's side answered no dry run.
- 7 restores, each with four kills of all log nodes in the first 0.9 s: all went on with the whole base. Three nodes only.
- `check` agreed with a cluster on 40 random files of steps, with repeats, resyncs, gaps and `after`.
- A reasserted value stayed pending through an agent's restart, its pause and a failover. A late `wait` gets `not_pending`. A quick install of a new value is confirmed.
- `replay --processes 3` with a gap ends, and `up` gets ready after a failed load. connect6's observed-write script and record4's retention script pass.

## Leads, not tried
- A `Load` waits for its ping's answer while its body is unread. If the backlog pool is full, that connection isn't read, so the answer can't come.
- An agent's resync with a pending value, unanswered when the log is lost, is sent again after the restore.
- Not run at all: `until_read` (slow readers), `undone-while-clear`, crowds of over 100 `unchecked` reports, restores of five nodes.
