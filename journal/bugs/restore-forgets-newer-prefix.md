# After a restore, the alert of a prefix that the backup lacks is resolved (open)

- **Found by** the model tester `sirens` (`restore-forgets-newer-prefix`).
- **How it shows.** A prefix is added after the backup, and then lost everywhere. After the restore and all resyncs its alert is resolved, with a `closed` annotation, although it is still lost.
- **Cause.** `alerts/restore.rs` ends the lost alerts without trying their destinations. The restored log never saw the prefix delivered, so no verdict or audit has it.
- **Tried.** No fix was written. A lost alert has only its labels and up to eight destinations as text, with no VRF, header or entry, so an alarm can't be made from it. Alerts would have to carry their witness.
- **Test.** `python/tests/finds/faults/restore-forgets-newer-prefix.py`, which is expected to fail.
