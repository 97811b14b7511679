# Finds of connect4, on 7c3bbb71

Each showed at least twice (counting its variants and the run on 0.7.0), and passes with `--control`. All need root; 5 and 6 need grpcio.
Flags for variants are in each script's first lines. Causes and fixes come from reading. `scene.py`, `routers.py` and `lab.py` are earlier testers' rigs.

## 1. hidden-route-still-loops.py (class 2; B5, A14, K1; variant of agent/deleted-route-uncovers-backup-loop)
With real agents, the gate passes, `wait` says clear, and real packets then loop by a route that the deleted one hid.
- (default) The backup has the same next hop. `Fibs::table` (feeds/src/lower/fib.rs) notes a primary only if the effect differs. Half a second after the confirmations `trace` still says delivered. Also with `--no-agents`.
- `--table`, `--inner`: the hidden route is in `main`, behind a table that an `ip rule` asks first. Merging tables notes no primaries. One `delete_route`, `safe`, loops. 0.7.0 has it too (the other variants weren't run there).
- `--default`: `of_exits` (premises/exits.rs) skips /0 as "its deletion doesn't pass anyway", but it passes with an expected black hole, and loops. The reference states this exception, but not its effect.
Fix: any route that hides another is a primary.

## 2. former-link-subnet-excuses-outage.py (class 2; V8, F4, C1; `--later` is a REGRESSION, the default is in 0.7.0 too)
A subnet numbers a link in one dump, is a rack in the next, and loses its route in a third. `import` writes an `expect` for it, so the outage is `expected` and `check` exits with 0.
Cause: feeds/src/import.rs carries `tables.local` forward, now adds later dumps' links too, and never drops one. `link_expectations` uses them all.
Fix: drop a link's local once the step in which its port lost it is written.

## 3. output-chain-still-ignored.py (class 2; A1, A4; variant of imports/output-nat-silently-ignored; 0.7.0 too)
The router's own packet is really lost, `trace` is sure that it is delivered, and no note names the rule. In feeds/src/linux/nft/output.rs:
- `-t mangle -A OUTPUT -j DSCP`, and the next router drops by DSCP: `steering` counts DSCP only if this router's `ip rule`s read it.
- `ip daddr set` in an output chain of type `filter`: `doubts` returns early for that type.
- A mark from OUTPUT by which POSTROUTING does SNAT: only `ip rule`s count as readers of marks.

## 4. check-judges-part-of-a-step.py (class 2; O13, B7; 0.7.0 too)
If one line of a step has a gap in `seq`, or a used one (`--used`), `check` judges the rest alone. A safe step gets a loop that never stood, and (`--safe`) a line of a looping step gets `safe`. The exit status wasn't 0 in these.
Cause: `end_gathering` (hopcheck/src/commands/offline/history.rs) gives the lines to the sequencer one by one. Only malformed lines spoil a step.

## 5. grpc-confirm-ignores-lineage.py (class 2; K1, U8, docs/api.md "Calls across a restore"; 0.7.0 too)
gRPC's `Submit` ignores `hopcheck-lineage` for `waits` and `installed`. After a restore, a confirmation that names the old log confirms another's uninstalled change, and the one behind it is `clear` into a loop. With `--wait`, a lost change is `clear`. HTTP gives 409.
Cause: `check_meant_log` is called only in gateway/src/http/installs.rs, not in `Peer::submit` (grpc.rs). The known issue names only the commands.

## 6. slow-readers-keep-the-upload-pool.py (class 3; L5, L6; variant of clients/stalled-uploads-block-large-reports; 0.7.0 too)
Three `Propose` dry runs of 170 MiB, with large `meta`, whose clients stop reading keep the gateway's pool. `submit` of a 4.5 MB report, given only that gateway, still waits after 40 s and says nothing. It needs answers that are too large for the buffers: 34 MB each didn't show it.
Cause: `keep_counting` (gateway/src/propose.rs) holds the share until the answers are read, and `StallWatch` watches only the request.

## 7. link-between-vrfs-audits-as-fault.py (class 2; A3, V12; REGRESSION)
The subnet of a link that joins two VRFs is now a standing black hole. shared/real/cumulus-clos gets six such audit lines (169.254.127.1 and others), which 0.7.0 doesn't give for the same files.
Cause: a local prefix no longer excuses an address that is leaked to its switch (CHANGELOG, Breaks), and `import` models such a link as a `lookup`, but `local_prefixes` (feeds/src/local.rs) declares it only in the port's own VRF.

## What held
- One soak of 100 s with TLS and 39 faults (kills, pauses, cuts, and four outages of 7 s, past the new 5 s cut-off). 1,677 files of steps, gated and reported, from the command and Python, with and without keys, and 370 `deploy`s, 123 with failed installs; 22,737 positions. Every file's line had the expected result, and `watch` had just the recorded ones, once.
- Keyed files of steps again, across the command and HTTP, and with `offset`. A byte-order mark, CRLF, a garbled first line, and empty files.
- A backup with another next hop that is added, or appended, while the agent runs.
- The P4Runtime demo under TLS with `--switches` and `--own-rules-only`. With too few rights the proxy exits with 2, and so it does once revoked (5.4 s where timed).
- The real EOS, FRR and Open vSwitch dumps give as many audit lines and the same results as in 0.7.0.

## Leads
- `POST /v1/changes?atomic=true` ignores `offset`: a later request of one `attempt` with the same lines is taken for a retry, and is `undone` (once).
- By reading, steps of reports wait for each verdict, not its ack. Behind a slow one, the later ones are neither recorded nor blind.
- By reading, hidden backups have a premise only if `is_linux`. FRR's, SONiC's and EOS's floating statics weren't tried.
- Not run: the variants tool, SONiC's dumps, shared/imports, `diff`, examples/pipeline, and the agent under TLS.
