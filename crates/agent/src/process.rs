//! What `/proc` tells of the router's other processes.

use std::fs;
use std::path::{Path, PathBuf};

/// Its folder there.
pub struct Process(PathBuf);

/// None, if the folder can't be read.
pub fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path())
}

impl Process {
    pub fn all() -> impl Iterator<Item = Process> {
        let is_number = |name: &str| name.bytes().all(|it| it.is_ascii_digit());
        entries(Path::new("/proc"))
            .filter(move |it| it.file_name().and_then(|it| it.to_str()).is_some_and(is_number))
            .map(Process)
    }

    /// Those in the agent's network namespace that it may look at.
    pub fn neighbours() -> impl Iterator<Item = Process> {
        let own = Process::own().namespace();
        Process::all().filter(move |it| it.namespace() == own)
    }

    pub fn own() -> Process {
        Process("/proc/self".into())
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

    /// Whether its main thread is at work, or is stopped, or waits for a core or a disk.
    pub fn is_occupied(&self) -> bool {
        let stat = fs::read_to_string(self.0.join("stat")).unwrap_or_default();
        // The state follows the program's name, which may have any text.
        stat.rsplit_once(") ").is_some_and(|it| it.1.starts_with(['R', 'D', 'T', 't']))
    }
}
