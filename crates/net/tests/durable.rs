//! What the authority and the log nodes make is synced, with its name.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use hopcheck_net::simulation::{self, Connecting, Simulation};
use hopcheck_net::{Access, Authority, Link, create_durably, remove_drafts};
use parking_lot::Mutex;

/// Notes what a power cut would leave, and fails once it has no syncs left.
#[derive(Default)]
struct Disk {
    syncs_left: Mutex<usize>,
    stored: Mutex<Vec<u64>>,
    named: Mutex<Vec<u64>>,
}

impl Simulation for Disk {
    fn sync(&self, path: &Path, file: &File) -> io::Result<()> {
        let mut left = self.syncs_left.lock();
        *left = left.checked_sub(1).ok_or(io::ErrorKind::StorageFull)?;
        self.stored.lock().push(file.metadata()?.ino());
        let entries = fs::read_dir(path).into_iter().flatten().flatten();
        self.named.lock().extend(entries.filter_map(|it| Some(it.metadata().ok()?.ino())));
        Ok(())
    }

    fn connect(&self, _: &str, _: &str, _: &str) -> Connecting {
        unreachable!()
    }

    fn listen(&self, _: &str) -> tokio::sync::mpsc::Receiver<Link> {
        unreachable!()
    }

    fn unix_us(&self) -> u64 {
        unreachable!()
    }
}

#[test]
fn credentials_and_their_folders_are_durable_even_after_a_run_that_was_cut_short() {
    for syncs in 0..10 {
        let (root, disk) = (tempfile::tempdir().unwrap(), Arc::<Disk>::default());
        simulation::set(Some(disk.clone()));
        let folder = root.path().join("etc/tls");
        *disk.syncs_left.lock() = syncs;
        _ = Authority::open(&folder, "test");
        *disk.syncs_left.lock() = usize::MAX;
        let authority = Authority::open(&folder, "test").unwrap();
        authority.issue_to_client("admin", &Access::Admin, Duration::from_secs(60)).unwrap();
        for name in ["..", ".", "authority.key", "authority.crt", "admin.pem"] {
            let inode = fs::metadata(folder.join(name)).unwrap().ino();
            let is_durable =
                disk.stored.lock().contains(&inode) && disk.named.lock().contains(&inode);
            assert!(is_durable, "{name}, after {syncs} syncs");
        }
    }
}

#[test]
fn a_new_file_replaces_none_and_only_our_drafts_are_removed() {
    let root = tempfile::tempdir().unwrap();
    let path = root.path().join("ours.json");
    create_durably(&path, b"first", 0o600).unwrap();
    assert!(create_durably(&path, b"second", 0o600).is_err());
    assert_eq!(fs::read(path).unwrap(), b"first");
    for name in ["ours.12.draft", "theirs.12.draft"] {
        fs::write(root.path().join(name), "").unwrap();
    }
    remove_drafts(root.path(), |name| name == "ours").unwrap();
    let mut left = Vec::from_iter(fs::read_dir(&root).unwrap().map(|it| it.unwrap().file_name()));
    left.sort();
    assert_eq!(left, ["ours.json", "theirs.12.draft"]);
}
