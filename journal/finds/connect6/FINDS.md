# connect6: clients and connectors, on fdfba016

Each script is `script.py BINARY [--control]`, and needs root. The proxy's need finsy, and 8 needs `python/src` on `PYTHONPATH`.
Each showed at least twice, and its control passes. `scene.py`, `rig.py` and `lab.py` are connect1's. In 1, 4, 6, 8 and 9 every sender gates, waits and confirms.

## 1. A proxy's resync ends another sender's clear change (class 2; K1; gate.md, "only the rest of its time")
`proxy-resync-drops-cleared-change.py`. X is clear for a gNMI switch. Any unrelated notification makes the proxy resync, which ends X at once. The opposing Y is safe and clear, and they loop.
With `P4=1` (an observed switch) the lookout's resync does it within 5 s, with no other event.
Cause: `is_a_proxys` in gate/src/installs/steps.rs takes every pending change of a proxied switch to be the proxy's own. By reading, a user's `"meta": {"controller": "IP:PORT"}` counts as a proxy's too. 0.7.0: yes.

## 2. `enforce` misses a write that the same proxy has observed (class 2; P1, P8). New
`observed-write-unseen-by-gate.py`. b is observed and a enforced. b's write has its OK, and 5 ms later a's looping write is forwarded: 14 to 17 of 20 beside an unrelated write of 35 ms, and 2 of 20 alone.
Cause: observed writes now have a time (proxy/src/record.rs, `send_within`), so they wait for their turn, and the gate waits only for stale switches. 0.7.0 and 7c3bbb71: 0 of 20.

## 3. A proxy's resync hides a real loop, with no `unchecked` (class 2; "none missed"; a variant of connect1's cut-off-proxy-hides-loop)
`proxy-resync-hides-loop.py`. In an outage of the log, after 1,000 writes (or with `RESTART=1`, after a restart of the proxy), a loop is written and mended. `watch` has only `safe`.
The soak also shows it after one write of unknown outcome, or a batch with one entry twice, while the proxy is cut off.
Cause: `Record::resync` has no time, and marks no span for the writes that it stands for. 0.7.0: yes.

## 4. The agent confirms a clear change whose value the router already has (class 2; K1)
`agent-confirms-noop-too-early.py`. X asserts the present route, is clear, and takes 2 s to install. The agent confirms it at once, two later changes are clear, X lands, and pings loop. No failure is needed.
The FRR soak had one real loop, of which I have no full record. It had none in about 2,500 deploys once such installs were left out.
Cause: `Mirror::handle_recorded` keeps no pending value if it equals the router's, and `confirm_through` ends a change that `was_clear`. 0.7.0: yes.

## 5. The lookout's `wait` leaves another's change overdue (class 5; gate.md, Installs). New
`lookouts-wait-leaves-change-overdue.py` (60 s). A sender that never waits installs its change on a gNMI switch after 6 s. It is overdue when looked at 45 s later, and overlapping deploys get `gate_again`.
Cause: `is_any_pending` in proxy/src/outdated.rs makes it awaited. The switch's report has the same `seq` and `ops`, so it is a repeat, and by reading no resync or confirmation ever follows. 0.7.0 and 7c3bbb71: no.

## 6. After a restore, the agent's resync has a gated value that the log has lost (class 2; K1, S4)
`restore-keeps-lost-pending-value.py`. X is gated after the backup. After the restore its `wait` fails, so it is never installed. The record has X's value, nothing is pending, Y is safe and clear, and pings loop.
It lasts until `--install-within-s` after X, so an outage of 35 s hides it. 4 of 5 runs on this build.
Cause: `Mirror::take_whole` adds pending values with no doubt, and `handle_log_lost` keeps them. 0.7.0 and 7c3bbb71: yes.

## 7. As 2, for over a second, with the setting that proxy.md advises (class 2; P1, P8)
`long-wait-lets-gate-miss-reports.py`. With `max_wait_ms` above twice `gnmi_delay_ms`, nothing is stale, and `enforce` forwards a loop with a change from 0.3 s (or 0.7 s) before.
0.7.0: no for an observed write, yes for `GNMI=1`. An untimed resync does wait for such reports; only the gate doesn't.

## 8. Python's `deploy` confirms an inverse that nobody has installed (class 2; K1, C21)
`deploy-confirms-inverse-of-installed-change.py`. Its `wait` is delayed, the router gets the route by itself, and the agent confirms X. `deploy` takes `not_pending` for "never installed", undoes X and confirms the inverse.
The next deploy is safe and clear, and pings loop. Cause: the `not_pending` branch of `deploy` in _client.py. 0.7.0: not run.

## 9. A paused agent confirms an inverse that isn't installed (class 2; K1, A12)
`paused-agent-confirms-uninstalled-inverse.py`. X is installed, confirmed and undone during a short pause of the agent, and its inverse is clear. On waking, the agent reads the inverse before it takes in X's install, so it confirms it.
It then reports X's value. Y is safe and clear, the inverse lands, and pings loop. By reading, a later `wait` would say `not_pending` ("nothing to install").
Cause (by reading): as 4, but the comparison is with a mirror that is behind its backlog. The scene couldn't be set on 0.7.0 or 7c3bbb71.

## What held
The soaks are in `soaks/` (`PYTHONPATH=..`, and `CLIENT=python/src`). The machine's load was about 200.
- **FRR with four agents,** 236 rounds (44 with FPM) of pauses, kills and failovers, and about 4,400 gated deploys: no phantom, each real loop was told or doubted, and the records were right.
- **The proxy with TLS and `--own-rules-only`,** 29 rounds of restores, kills and pauses in both modes: no loop, no false alarm, and right records. Two observing proxies, 99 rounds: no phantom. Slow writes page as quick ones do.
- **Agents through 22 restores** with pauses, but for 6. Their tables after IPv6 churn, legacy iptables and pauses equalled a new agent's whenever they had caught up.
- Lineage at `wait`, `confirm` and `undo`; roles; another's `--not-installed`. Stock gRPC steps: order, keyed retries, extreme deadlines. Deadlines with paused verifiers, logs and gateways.

## Leads
- `hopcheck --json status --lineage` prints a string, not an object (C2). `undo --print` and `submit` ignore `HOPCHECK_LINEAGE`. An empty one says "restored".
- 30,000 IPv6 route events left the agent blind for over 90 s, at about 12 ms of processor each. 0.7.0 did too, and it may be the documented pass for each event.
- One real loop beside undos and a killed gateway ended as `expired`. Once, agents were stale for 40 s, probably from load.
- By reading: an install that shows on the router and is then rolled back has already been confirmed by the agent. A proxy's old file of a saved pipeline counts again after a restore.
- Not tried: withheld verdicts for over 30 s after a failover, load balancers, `log recover`, upgrades, and agents with TLS.
