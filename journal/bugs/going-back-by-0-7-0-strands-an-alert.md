# An alert goes on firing if 0.7.0 restores a cluster whose format was raised

**Found by** the model tester `operator6` (find 5). It is open.

**How it showed.** A fault fired in the backup, ended, and fired again with the label `cluster` after `raise-format`. 0.7.0 restored the backup. The labelled alert never got its end.

**Cause.** 0.7.0 lists that alert, finds the backup's own under the same fingerprint, and keeps only that one.

**Why it stays.** No program of this release runs at that time, and the backup is from before the alert. So it could only act by how it posts. These were weighed, and none was built:

- A `position` on every alert would give it a fingerprint of its own in 0.7.0. That changes every alert's labels for good.
- An early `endsAt` would end real pages during an outage of hopcheck.

Restoring with this release and then going back works, and the manual says to.

**Test.** `journal/finds/operator6/going-back-strands-labelled-alert.py`, in `open.tsv`.
