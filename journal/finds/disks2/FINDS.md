# disks2, on b2

Run `python3 SCRIPT PATH/TO/hopcheck [--control]`. `OLD_HOPCHECK` names the last release.

## 1. passing-read-error-empties-the-log.py

**Class 1. D2, D6, R3. Caused by the fix of operator 9; the last release passes.** A segment gives EIO during one start only, and no byte is altered. The last release exits, and is whole at its next start.
b2 unlinks that segment and every later one, and marks the disk damaged. A sole node (or three with the same hiccup, `LOGS=3`) then waits for ever with `last entry 0`. `log recover` says "no data to recover from", and `log lost` rejects `set-aside`.
The bytes do survive as loose files in `set-aside`, but no command or documented step brings them back. It needs storage whose reads fail while its writes work.

- Cause: `Scan::of` in log/src/store/scan.rs takes one failed `fs::read` for an empty, damaged file. `Segments::open` then removes the leftovers before it knows that any peer has a copy. (By reading, `Folder::open` has always done so for a snapshot.)
- Fix: count EIO as damage only if there is a donor: have `await_mending`, which stops only when the peers are whole, leave a mark, and without that mark fail the start, naming the file. At the least, retry the read, and never do it on a sole node.

## 2. mixed-gateways-record-refused-change.py

**Class 2. D5, U1. Caused by a fix; all-old and all-new pass.** During a rolling upgrade, a change that a new gateway answered `refused` is recorded from the late copy of a paused old gateway, under the same `sending`.

- Cause: `Settings::sending_of` in gateway/src/core/call.rs now hashes the line's text into a `Sendings::Given` id, whatever the cluster's format. That id is sent and stored, so the two releases name one line differently.
- Fix: keep the old formula while `format() < Format::SECOND`. (A copy that spans `raise-format` itself would need both ids looked up.)

## 3. cut-last-segment-looks-whole.py

**Class 1. D8, D2. The last release has it too: the rest of power 5, and one of power's leads.** After a clean SIGTERM, a sole log node's last segment loses its last 4 KiB. It starts as whole without about 22 of 101 acknowledged changes, and `audit` exits with 0.

- Cause: a clean stop records nothing about where the segment ends, so `Scan::of` takes any lost tail for a torn write.
- Fix: roll at a clean stop (seal, opening, seal). The cut segment then has a successor and no seal, which is damage already. After a crash it can't be told.

## 4. certs-cannot-edit-cluster-file.py

**Class 5. Caused by the fix of power 11; the last release passes.** With the cluster file bind-mounted (`docker run -v`), `certs` makes the credentials, then fails with a bare "Device or resource busy", and TLS stays off. By reading, a file of another owner fails too (`fchown`).

- Cause: `turn_on_tls` in upkeep/certs.rs now renames over the file. Fix: as `log restore` does, say which line to add.

## Altered tests (by reading)

| test | as strict? |
|---|---|
| log `store/tests.rs`: flipped bit, missing segment, durable copies | Yes. Only the new second seal is left out of the flips. The missing segment has a third case |
| log `rejoin/tests.rs` | Yes: a join became a wait, as ruled. The dropped case (a chosen disk that hears nobody) has no direct successor; add it to the new test |
| log `tests/log/main.rs` | Yes. One case now gives up `c`, as ruled |
| sim `logs.rs` | Yes. Only an injected failed sync is newly excused |
| sim `world/disk.rs`, `host.rs`, `mod.rs`, `network.rs`, `histories/node.rs`, `incidents.rs` | Yes. A lost write now reverts to its old bytes, not zeros. That is the same for appends, but assumes that the start's rewrite in place can't spoil a sector |
| sim `histories/mod.rs` | The same checks, but seeds now draw other stories. Restores by a majority are 3 of 48 seeds, up from about 2.4 |
| gate `installs/tests.rs`; gateway `core/tests.rs` | Yes. But the gateway's test no longer pins the id's value (`Some(0)`), which is what would have shown find 2 |
| agent `reporter/tests` (`mod`, `pending`, `turns`, `scene`) | Yes. They also demand the new reports. `wait` allows one more tick, with no more time |
| cluster `fleet/gate.rs`, `world.rs`, `pending.rs` | Stricter: `unmodelled` is compared, and the node's own fetch code runs |
| cli `agent/installs/mod.rs` | Slightly looser. A proposal refused as "pending" is skipped without checking that one is pending. It counts against the half that must pass, but proposals are only a fifth of the draws |
| cli `proxy/*` | Yes: helpers only |
| cli `upkeep.rs`, `upkeep/histories.rs` | Yes, with `--give-up`, as ruled |
| cli `upkeep/given_up.rs` | The same assertions, in an easier scene: new nodes now start before `log recover`. In the manual's order, with a majority down and given up, the log waits for all, or for a second `log recover`. I ran that, and it works. Record the cost |

## What held

- `roll.py`: two upgrades node by node, back, up again and `raise-format`, with NAT, tunnels, premises and a scrub each second; one timed with TLS and a revocation, one gated. Two more runs on b2 alone, with kills and pauses.
  About 11,700 verdicts agree with `check`, and 11,300 with `--from-scratch` (`unmodelled` and suspected ones left out; kinds may be a subset beside a premise or suspicion). Old nodes are turned away afterwards, and the revocation lasts.
- The recorder through the same whole cycle, without rewrites (11,015 positions), and with `--truth --rewrites` on b2: no broken promise.
- `late.py`: 446 episodes of a late rewrite with a fresh target, on b2, with killed verifiers, and in both mixes of old and new. All 484 true findings were reported (141 only late), and no phantom.
- `soak.py` with failing syncs added (ENOSPC and EIO, with restarts), on 1, 3 and 5 nodes: 110,382 acknowledged changes, none lost. `soak-beginnings.py`, and the scripts of power 1 to 3, 5, 6, 8, 9 and 12, pass.
- `matrix.py`: an old backup restores on b2, b2's on the old release before `raise-format`, and is refused after it. Restores and recoveries can be repeated.

## Costs, and leads

- With timed rewrites of new targets, **old** verifiers stayed behind for over 60 s twice, so the manual's wait for a whole cluster didn't end. It looks like the old release's known rebuilds; I didn't confirm that. Upgrading verifiers first should avoid it.
- One recorder run (`--rewrites .05 --timed`, ended half rolled back) had its final `faults` stuck for 90 s, so its final watch was never read. It looks like K58; not confirmed.
- After `restore --give-up log3`, a restart of log2 during its first copy leaves the log waiting; the last release went on. A second `restore` refuses, and `log recover` mends it. `log status` points there, but operations.md doesn't.
- `log recover` on a restored disk whose log hasn't begun says "has no data to recover from", which misleads.
- An old gateway that links while b2 founds a new log (format 2) can keep that link and record changes, while its reads hang. Seen twice.
- By reading: an old client sends no load header, so K6 stays for it if its request itself is late.
- By reading: the old release ignores `log/setting-aside`. If it runs on a folder with that mark, the next upgrade sets that node's live log aside.
- Not tried: power cuts during the upgrade, alerts through it, and late reports that bear on premises.
