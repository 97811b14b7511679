# Finds in the clients and connectors (connect1), on 62fe8025

Every script runs the unchanged release build as separate processes, in a network namespace of its own. They need root, iptables and a Python with `./python[dev]`.
`scene.py` and `lab.py` are the earlier testers'. `rig.py` adds TLS, restores and partitions. Switches are mocks, but for find 6. Paths are under `crates/`. No fix has been run.

Each script showed its bug in 3 runs of 3, but for find 2's, which depends on timing and showed in 5 of 6: run it several times. Each control passed (one run each).
Finds 3, 4 and 6 share a missing rule with proxy 10 and agent 10, by other paths.

## Wrong answers and silences (class 2)

### 1. The proxy notices a lost log only by a new blind spot that isn't `stale`
| script | promises | class | result |
|---|---|---|---|
| `vouch-after-restore-stops-resync.py` | P7, P1, P3 | 2 | A vouch comes after a restore, before the proxy's next look (5 s). It doesn't resync, and 20 s later `enforce` installs a real loop. An agent does resync in that scene |
| `new-cluster-never-gets-proxys-resync.py` | P7, P2, L2 | 3 | All disks are lost and the base is loaded again ("a restore to 0"). The switch stays stale, and `enforce` fails its writes, still after 330 s (`WAIT=330`) |

- **Cause.** proxy/src/record.rs, `compare_seq`, tests only `recorded > last_seq`. cluster.rs, `find_outdated`, needs a listed blind spot, which a vouch hides and a new cluster lacks. The periodic reading compares the switch only with the mirror. `send_proposal` takes a `seq` at or below `last_seq` without a word.
- **Fix.** Mark every record outdated when the lineage (`founded_us`, `restores`) changes, when the cluster's `seq` is below one that was acknowledged before the question, or when a gated change gets a `seq` that isn't new. Trap: the first alone leaves 5 s under a vouch.
- **Elsewhere, by reading.** `retire`, or another sender's resync, before that look. An idle switch in `observe`, or followed by gNMI.

### 2. A gNMI backlog is vouched for before it has been read
`gnmi-backlog-is-vouched-for.py`. P8, P12, S2, S5, G1. One outage of the log, of 30 s, at 400 changes a second. (A lead of proxy/FINDS.md.)

The gate records a real loop as `safe`. `status` lists no blind spot while the record is 7 to 13 s old, and says that the switch's right clock has stepped back. The delay is the proxy's own back pressure, so `gnmi_delay_ms` doesn't excuse it.
- **Cause.** proxy/src/collector.rs: `report` stops reading in `settle()` at 1,000 open reports. Afterwards `subscribe` takes `LEAST_PAUSE` (1 ms) for the backlog's end, and sets the horizon from `alive_at`. Probes pass, since only the stream's window is full.
- **Fix.** Never stop reading: keep applying notifications to the tree, with `has_gap`. And keep the horizon at or before the latest timestamp until the stream has been silent for a whole `gnmi_delay_ms`. Or subscribe afresh after any stall.
- **Elsewhere, by reading.** The waits in `is_accepted()`, and a paused or starved proxy.

### 3. An observed write counts from when its report arrives
`cut-off-proxy-makes-phantom.py`, `cut-off-proxy-hides-loop.py`. T2, T3, B7, B9. Two proxies in `observe`, prompt switches, and one proxy cut off from the gateways for 3 to 4 s.

A loop that never stood is confirmed by a late finding. A real loop of a second gets three `safe` verdicts and no `unchecked`.
It has the root of proxy 10, but no slow switch: **a fix that looks only at the write's duration, or at lapses, misses it.**
- **Cause.** record.rs, `Record::report`, sends no `time_us`, and the progress behind it vouches for the old tables until the report's position.
- **Fix.** Date each report by the cluster's clock when the switch answered.
- **Elsewhere, by reading.** Ports' reports (`send_what_waits`), which also merge a flap away. Writes under `unknown = "forward"`. A proxy beside agents, in any outage.

### 4. A failed INSERT pages as a lost prefix
`failed-insert-pages-as-lost.py`. F5, P5. Plain use of `enforce`: the switch's table is full.

A critical "c has lost a destination that was reachable" fires for a prefix that no switch ever had. It is agent 10's rule, by the proxy's own path, so a fix in the agent or the gate's `undo` alone misses it.
- **Cause.** record.rs, `Record::undo`, is a plain report with no `expect`, and the pending route counts as once delivered.
- **Fix.** A change that is undone while pending (`meta.undoes`) never makes an address owed. **Elsewhere, by reading:** the undo after `gate_again`, and the resync after `abandon_installs`.

### 5. Over HTTP, an overdue step is dropped and the next one is recorded
`overdue-step-is-overtaken.py`. O13, B7, B13, B9. A restart of the log that lasts a little over one `deadline_ms`. (A lead of clients/FINDS.md.)

Step 2 gets a final `unsafe` for a loop that never stood, and no switch is blind. Sending the body again puts step 1 after step 2.
- **Cause.** gateway/src/http/changes.rs, `submit`, makes a call for each step, each with a new deadline, and closing one drops its unsent lines.
- **Fix.** One deadline for the body. After a step with no position, answer the later ones `deadline` without sending them.

### 6. A gated change that is installed piece by piece hides the loop in between
`half-installed-change-hides-loop.py`. A6, T3, B6. Real routers and pings. (A lead of agent/FINDS.md.)

Packets loop for over 2 s, and `watch` has one `safe`. Linux can't install three routes at once. The same writes with no gate are `unsafe`. Agent 10's fix misses it, as no report is made.
- **Cause.** agent/src/mirror/mod.rs, `handle_written`, drops each write that equals its pending value.
- **Fix.** If a change's values show more than the clock error apart, report the router's states in between, or mark that time as a gap.

### 7. A late post leaves a mended fault firing for 30 days
`late-post-fires-for-30-days.py`. F6, F9, B9. A real Alertmanager. The leader is cut off just after a post's handshake, the next one pages and resolves, and TCP then delivers the old post. One more change of leader follows within the minute, here by SIGTERM.
- **Cause.** faults/src/alerts/webhook.rs: `sent_ends` is `#[serde(skip)]`, and `repeat` uses the stored `last_ends` only for plain receivers.
- **Fix.** Store the recent ends. Better: list the Alertmanager's alerts with each repeat, and end those of this `source` that the outbox lacks. That also covers a leader that was paused for over the 15 minutes. Trap: not while a restore's `resync` lasts.

### 8. The shipped `HopcheckCannotJudge` is silent beside a second cluster
`dead-cluster-hides-behind-another.py`. C22. A real Prometheus, with a job for each of two clusters. One loses its log, and after 110 s only a warning is pending.
- **Cause.** deploy/prometheus/alerts.yml: the rules go `by (job)`, but `absent(hopcheck_cluster_ready)` is global. No rule reads `up`, so by reading a wholly dead cluster raises nothing.
- **Fix.** Add `or (count by (job) (up{job=~"hopcheck.*"}) unless count by (job) (hopcheck_cluster_ready))`, or for any job name `max by (job) (max_over_time(hopcheck_ready[1d])) unless ...`. The script's jobs are `hopcheck-east` and `hopcheck-west`.

### 9. A switch that has lost power is vouched for
`dead-switch-is-vouched-for.py`. P8, P1. (A lead of proxy/FINDS.md.) After 12 s of silence nothing is blind, and `enforce` moves traffic to it.
- **Cause.** proxy/src/switch/follow.rs, `watch_connection`, waits for TCP's keepalive, up to 20 s, while `make_progress` goes on.
- **Fix.** Probe with `Capabilities`, as the collector does, and hold a lapse while a probe is overdue. Some window stays, and belongs in the assumptions.

### 10. A resync drops `hopcheck-expect`
`outage-drops-hopcheck-expect.py`. P6, F5, B9. In `observe`, an expected withdrawal comes behind 1,000 writes in an outage, and pages as critical.
- **Cause.** switch/observe.rs, `report`, calls `lose_track()`, and record.rs, `resync`, has no `expect`.
- **Fix.** Keep the `expect`s of unreported writes, and send them with the resync. Trap: a malformed or blanket one must not get the resync refused for ever.
- **Elsewhere, by reading.** Any write whose answer is lost, or that comes while the record is outdated.

### 11 to 13. What entries mean (leads of proxy/FINDS.md)
| | script | promises | result | cause, under proxy/src | fix |
|---|---|---|---|---|---|
| 11 | `weight-0-member-hides-loop.py` | P12, B6 | A firm `no_live_port` where packets loop. By openconfig-aft, remaining members "are used until all entries become unusable" | aft/meaning.rs, `members`, drops idle members, with no premise | Put the used ports in `relied_on`, as for a backup group |
| 12 | `connected-tunnel-is-delivered.py` | P12 | A connected route by GRE is `deliver`, and the gate passes traffic into it | aft/meaning.rs, `action`, takes any `Err` of a connected route's exits for a link | Keep the gap if the next hop has a leaf that isn't understood |
| 13 | `other-matches-share-a-key.py` | P9, P3 | Deleting one of two denies takes the doubt off both, and the gate passes | p4.rs, `FieldMatch`, lacks `other` (tag 100) | Keep its bytes in the key and in `describe` |

### 14. With no `attempt`, a gRPC call's reused `id` gets an old verdict
`reused-id-gets-old-verdict.py`. D3, G1. A stock client leaves `id` at 0, which the .proto forbids only under `sending`. A line that was turned down stays `unsafe`, on the old cut, after another client's acknowledged repair.
- **Cause.** gateway/src/grpc.rs, `Peer::settings`, makes up one attempt for the call, and core/forward.rs, `send_lines`, takes `line` from the client's `id`.
- **Fix.** Unless `is_keyed`, take `line` from the ticket, as `Sendings::Own` does. Also in core/parse.rs, `refused`.

## Hangs (class 3)

### 15. A stalled reader of the proxy's output locks controllers out
`stalled-output-stops-proxy.py`. P4. Once the pipe is full, no new controller can connect, even in `observe`, and the switch is blind.
- **Cause.** hopcheck/src/commands, `proxy`'s `Args::run`, prints in the same task that polls `running`, which accepts connections and reports progress. So `UNPRINTED_VERDICTS` never helps.
- **Fix.** Print on a thread of its own. **Elsewhere, by reading:** the agent's `tell`, and logs on standard error.

## What held

The soaks are in `soaks/` (run them with `PYTHONPATH=..`).

- **`enforce` with TLS and an `--own-rules-only` credential.** 39 rounds: 6 restarts of each node in turn, 11 partitions and 22 restores, some twice over or with every node restarted. Four controllers raced, and a tenth of the updates failed.
  The switches' own tables had no loop after any of about 8,500 installs, and the record equalled them after each round. No rolling restart cost a write.
- **`observe`, one proxy.** The record was right after 10 rounds of restores. 6,519 writes in a safe order had no alarm through 53 kills, stops and pauses.
- **The proxy's credentials.** It rode out an outage of 40 s, a revoked gateway, and a restart of the other. It exits with 2 when revoked, and a blanket `hopcheck-expect` is refused. `controller_tls` turned away plain text, no certificate and a foreign one, and `switch_tls` a foreign switch. It came back after a restore that lost its `add_switch`.
- **Agents with TLS and `--own-rules-only`** (one run): the start, `--propose`, UDP, a restore with a vouch, a new cluster, restarts and revocation.
- **Progress by UDP** (no TLS), with the stream delayed, datagrams dropped, or both: all 16 real brief loops were told of, and 16 safe orders raised nothing.
- **Alerts through 45 partitions** of eight sorts, with TLS, to a plain receiver and a real Alertmanager: each loop fired and ended once, and three standing alerts were never resolved. A blind spot pages under a new leader with no verifier.
- **Prometheus** scraped all seven nodes with the shipped TLS settings, and had every metric that the rules and the dashboard name. `CannotJudge`, `NodeDown`, `NodeNotReady` and `ShortOfReplicas` went pending in partitions.
- **Stock grpcio,** with TLS and its default limits: answers of up to 20 MB, and empty requests. Without TLS: a cancel, a deadline or a closed channel signs no switch off, and a reset HTTP/2 body records nothing.

## Leads

- If only the leader can't reach a webhook, nothing is paged and leadership stays (70 s, once). `status` shows the failure, and L4 promises no handover for it.
- By reading, a wait or confirmation of the proxy's that crosses a restore can name another change (the cause of clients 5). And after a restore to `seq` 0, a new proxy takes itself for the first, and skips `late_write_ms`.
- By reading, past 1,000 open reports even one proxy reorders switches, as in find 3. A P4 switch's gNMI subscription has no probe.
- A gzip-compressed gRPC call gets `UNIMPLEMENTED`, and makes no switch blind. `Propose` silently ignores requests after `complete`. An `Edit` with no lines takes a position. Each was seen once.
- No shipped rule reads `cluster_lag`, so K54's stall may raise nothing critical.
- Earlier leads not followed: nft's `flags owner`, replaced next-hop objects, a vouch that ends at an agent's restart, a link's addresses removed with no agent, a gNMI switch's wrong clock, nested atomic notifications, next hops by the default route, and Python's `history` and probe.
- Not tried: `log recover`, upgrades, and P4Runtime's own roles.
