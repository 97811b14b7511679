//! A backup: a snapshot's folder, and the name of the cluster that it was taken of.

use std::collections::BTreeSet;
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

/// Describes the cluster that a backup was taken of, if its name or its log nodes' addresses are
/// not those in `config`. For a backup that has no name, `name_in` looks among the machine's files.
pub fn other_origin(
    backup: &Path,
    config: &Config,
    name_in: impl FnOnce(&Path) -> Option<String>,
) -> Result<Option<String>, LogError> {
    let (_, manifest) = open(backup, Manifest::read)?;
    let name = fs::read_to_string(backup.join(CLUSTER)).ok();
    let name = name.or_else(|| name_in(&machine_files(backup)));
    if let Some(name) = name.as_deref().map(str::trim).filter(|it| *it != config.cluster) {
        return Ok(Some(format!("the cluster {name:?}")));
    }
    let addresses = |members: Members| -> BTreeSet<_> {
        members.nodes.into_values().map(|member| member.address).collect()
    };
    let theirs = addresses(manifest.covers.members);
    let is_other = theirs != addresses(Members::listed_in(config));
    Ok(is_other.then(|| format!("log nodes at {}", Vec::from_iter(theirs).join(", "))))
}
