# Restores, with the rewritten debts and excuses

A model tester, on a debug build of main before 0.9.0, with Alertmanager 0.25.0. `stories.py` gives each rack a short history, and cuts it by a backup and
by the log's loss at every pair of places. It ran plain, firewalled and translated, with all disks lost, restored twice, and from a backup of 0.8.0.

## Finds

1. **A firing page ended for good (0.8.0 kept it). Mended.** A prefix that is newer than the backup is denied, its routes go, it pages, and every disk is lost.
   Such a loss is listed by its root cause and under no step, so its alert had no annotation `owed`. `loss-behind-a-deny.py BINARY wipe lift` showed it.
2. **A lost `expect` silenced a loss. Mended.** A prefix that is newer than the backup goes behind an expected shut. The port comes up while the log is down, and the prefix doesn't.
   The inherited debt waited for a step that opens the port, and none came. It is now due at once, unless the backup has the shut too.
3. **The manual promised too much. Reworded, and still silent.** A copy holds debts, and not what was delivered. So a prefix that the backup neither delivers nor owes, and that
   is lost while the log is down, doesn't page, although the lost log saw it delivered. Racks 0, 9, 14, 16, 23, 28, 30 and 51 of `stories.py` show it.

Both fixes have tests in `paging/copies.rs` that were seen to fail. With the fixes, `loss-behind-a-deny.py` passes, rack 2 of `stories.py` pages, and the fuzzer passes seed 1404.

## What held

- `operator9/generators/fuzz.py`, seeds 1401 to 1403, `rwfdg 30`. No log node was found down after a restore.
- No healthy rack paged in `stories.py`, and every rack's alert ended with its repair.

`stories.py` still exits with 1. Its base has a fault of its own, "spine has no route" for 0.0.0.0/0. A loss behind a deny has that root cause too, and the firing alert
doesn't name it (racks 53, 55 and 58; [mended since](../../severity-for-each-destination.md)). Without that base fault, and with a disk left, `loss-behind-a-deny.py` pages for each.

## Altered tests

- The deleted tests of adopted expects: justified by the ruling, going by their names. `an_expect_that_was_lost_pages_until_it_is_waived` demands the opposite.
- `a_rule_pages_anew_...` ignores `serial`: justified, since all other labels are still compared.
- `fuzz.py` wants a page for a lost `expect`: justified by the ruling. It no longer alters a prefix with a pending change while the log is down: that narrows its scenes, which nothing else here tried.
- Not read: `alerts/tests.rs` against `managers.rs`, and the other two tests of `cli`.
