# A kill while a log node made room left its disk full

- **Found by** a model, reading `Folder::discard`.
- **It showed,** in a test, as the old snapshot under `set-aside`, which is never deleted. The leader's would then never fit.
- **Cause.** A discard was a setting aside and then a deletion. It also made a folder first, on a disk that was full.
- **Fix.** The parts are renamed to `*.discarded`, and each opening deletes those. Nothing under a live name is ever deleted at a start.
- **Test.** `data_that_was_being_discarded_takes_no_room_after_a_restart`, in `log`.
- **Cost.** None. A kill between the two renames leaves the segments, without the snapshot, to be set aside as damaged.
