# An edit file of many lines froze the leader

- **Found by** a model tester (`gate`: `edit-many-lines-stall`).
- **It showed** as 10 to 30 s without a leader, for 24,000 lines.
- **Cause.** The network was copied for each line.
- **Fix.** It is copied once for the file.
- **Tests.** `model/tests/edit_files.rs`.
- **Cost.** None.
