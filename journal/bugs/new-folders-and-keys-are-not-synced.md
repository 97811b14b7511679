# A power cut took away new folders, keys and credentials

**Found by** the model tester `power`.

**How it showed.** On a strict POSIX file system a new `data_dir` or backup vanished whole. On any, `certs` could leave empty keys, or a cluster file that was cut short. A crash could also leave a `.draft` file for good.

**Cause.** Each place made its folders and files in a way of its own, and several synced nothing.

**Fix.** `net/src/durable.rs` makes them all. It syncs every folder above a new one on the same file system, since an earlier run may have been killed before it did. `certs` finishes an authority that has only its key. A log node removes its own drafts when it starts.

**Tests.** `crates/net/tests/durable.rs`.

**Cost.** A few syncs of folders at each start.
