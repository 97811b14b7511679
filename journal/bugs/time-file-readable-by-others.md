# A log node's file `time` was readable by all

**Found by** the model that checked the release, with `shared/finds/operator/readable-by-others.py`.

**How it showed.** The file had mode 644.

**Cause.** The first session added it, and wrote it with the default mode.

**Fix.** It is created with mode 600.

**Test.** `revocations_and_backups_are_for_their_owner_alone` checks it, and fails on 892fd6db.

**Cost.** None.
