# A read error at one start took a sound log out of service

**Found by** the model tester `disks2`.

**How it showed.** A sole node set its segments aside, and waited for ever once the disk read well again.

**Cause.** The fix for [unreadable segments](check-of-files-differs-from-a-start.md) took one failed read for damage, whether or not any peer had a copy. Snapshots had always been treated so.

**Fix.** A node that stops for its peers to mend it leaves the mark `has-donors`. Without that, a start that can't read a file fails, names it, and changes nothing.

**Tests.** `a_read_error_that_passes_costs_one_start_and_no_entry` in `crates/log/tests/log/scrub.rs`.

**Cost.** A bad sector that is first met at a start needs an operator to empty the folder.
