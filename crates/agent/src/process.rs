//! What `/proc` tells of the router's other processes.

use std::fs;
use std::path::{Path, PathBuf};

/// Its folder there.
pub struct ProcEntry(PathBuf);

/// None, if the folder can't be read.
fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path())
}

impl ProcEntry {
    pub fn all() -> impl Iterator<Item = ProcEntry> {
        let is_number = |name: &str| name.bytes().all(|it| it.is_ascii_digit());
        entries(Path::new("/proc"))
            .filter(move |it| it.file_name().and_then(|it| it.to_str()).is_some_and(is_number))
            .map(ProcEntry)
    }

    /// Those in the agent's network namespace that it may look at.
    pub fn neighbours() -> impl Iterator<Item = ProcEntry> {
        let own = ProcEntry::own().namespace();
        ProcEntry::all().filter(move |it| it.namespace() == own)
    }

    pub fn own() -> ProcEntry {
        ProcEntry("/proc/self".into())
    }

    /// That of its network.
    pub fn namespace(&self) -> Option<PathBuf> {
        fs::read_link(self.0.join("ns/net")).ok()
    }

    /// What the kernel says of each of its open files whose name begins so.
    pub fn descriptors(&self, name: &str) -> impl Iterator<Item = String> {
        let is_named = move |it: &PathBuf| {
            fs::read_link(it).is_ok_and(|it| it.to_string_lossy().starts_with(name))
        };
        let details =
            |it: PathBuf| fs::read_to_string(self.0.join("fdinfo").join(it.file_name()?)).ok();
        entries(&self.0.join("fd")).filter(is_named).filter_map(details)
    }

    /// The Unix socket of this name that it listens on, by a path that works from the agent's mounts.
    pub fn socket(&self, name: &str) -> Option<PathBuf> {
        let table = fs::read_to_string(self.0.join("net/unix")).ok()?;
        table.lines().find_map(|line| {
            let [.., inode, path] = Vec::from_iter(line.split_whitespace())[..] else {
                return None;
            };
            let is_its = || self.descriptors(&format!("socket:[{inode}]")).next().is_some();
            let (from, rest) = path.strip_prefix('/').map_or(("cwd", path), |it| ("root", it));
            (Path::new(path).ends_with(name) && is_its()).then(|| self.0.join(from).join(rest))
        })
    }

    /// Whether its main thread, or the one of this name, is at work, or is stopped, or waits for a core or a disk.
    pub fn is_occupied(&self, thread: &str) -> bool {
        let stat = |folder: &Path| fs::read_to_string(folder.join("stat")).unwrap_or_default();
        let named = format!(" ({thread}) ");
        let threads = entries(&self.0.join("task")).map(|it| stat(&it));
        let mut both = [stat(&self.0)].into_iter().chain(threads.filter(|it| it.contains(&named)));
        // The state follows the program's name, which may have any text.
        both.any(|it| it.rsplit_once(") ").is_some_and(|it| it.1.starts_with(['R', 'D', 'T', 't'])))
    }
}
