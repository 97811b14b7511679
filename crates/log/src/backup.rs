//! A backup: a snapshot's folder, and the name of the cluster that it was taken of.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use hopcheck_net::Config;

use crate::LogError;
use crate::raft::{LogId, Members};
use crate::snapshot::Manifest;

/// Backups of release 0.6.0 and earlier lack it.
const CLUSTER: &str = "cluster";

/// It comes before the manifest, whose writing syncs the folder.
pub(crate) fn note_cluster(backup: &Path, config: &Config) -> io::Result<()> {
    let mut options = File::options();
    let mut file =
        options.write(true).create(true).truncate(true).mode(0o600).open(backup.join(CLUSTER))?;
    writeln!(file, "{}", config.cluster)?;
    file.sync_all()
}

/// The last entry that a backup covers, and its manifest, as `read` gives it.
pub(crate) fn open(
    backup: &Path,
    read: impl FnOnce(&Path) -> io::Result<Manifest>,
) -> Result<(LogId, Manifest), LogError> {
    let incomplete = || io::Error::other("this is not a complete backup: it has no manifest");
    let open = || {
        backup.join("manifest").exists().then_some(()).ok_or_else(incomplete)?;
        let manifest = read(backup)?;
        Ok((manifest.covers.last.ok_or_else(incomplete)?, manifest))
    };
    open().map_err(LogError::disk(backup))
}

/// Where a backup has the files of the state machine.
pub fn machine_files(backup: &Path) -> PathBuf {
    backup.join("files")
}

/// The name of the cluster that a backup was taken of, if it says.
pub fn cluster_of(backup: &Path) -> Option<String> {
    Some(fs::read_to_string(backup.join(CLUSTER)).ok()?.trim().into())
}

/// The addresses of a backup's log nodes, if they are not those in `config`.
pub fn other_addresses(backup: &Path, config: &Config) -> Result<Option<Vec<String>>, LogError> {
    let theirs = open(backup, Manifest::read)?.1.covers.members.addresses();
    Ok((theirs != Members::listed_in(config).addresses()).then(|| Vec::from_iter(theirs)))
}
