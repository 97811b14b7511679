//! What the log replicates: a deterministic machine, fed the same entries on every node.

use std::io;
use std::path::Path;

use bytes::Bytes;

/// The place of an entry in the log. Indexes rise, with gaps where the log has entries of its own.
pub type Index = u64;

/// Writes a captured state, as plain files, into the empty folder that it is given.
///
/// It runs on a background thread while later entries are applied. A file that never changes
/// again should be hard-linked rather than copied. The log checksums and syncs the files, and
/// sends them to nodes that are far behind. But whoever writes a file that outlasts the snapshot must
/// sync it, and write it again if that fails: a second sync would succeed, and do nothing. It fails with `Interrupted` if the state has been
/// replaced meanwhile, which stops nothing, and with `InvalidData` if a file is damaged, which
/// counts as a call of [`crate::Log::note_damage`].
pub type SnapshotWriter = Box<dyn FnOnce(&Path) -> io::Result<()> + Send>;

/// The state that the log keeps the same on all its nodes.
///
/// All calls come from one thread, which does nothing else, so they may block. The machine need
/// sync nothing: after a restart it gets its latest snapshot back, and then the entries since.
/// An error stops the node.
pub trait Machine: Send + 'static {
    /// Replaces the whole state with that of a snapshot, or with the empty state.
    ///
    /// This is always the first call, and it comes again if the node falls far behind. The files
    /// have passed their checksums. The folder may go away after the call, so hard-link whatever
    /// is still needed, and never write to those files.
    fn restore(&mut self, snapshot: Option<&Path>) -> io::Result<()>;

    /// Applies a committed entry.
    fn apply(&mut self, index: Index, entry: Bytes) -> io::Result<()>;

    /// Comes between the entries of two terms, which may have been proposed by different clocks.
    fn begin_term(&mut self) {}

    /// Whether users have recorded anything, as opposed to what every new log gets. It must be quick.
    fn is_in_use(&self) -> bool {
        false
    }

    /// Captures the state as of the last entry applied. No entry is applied during this call, so
    /// leave the slow work to the writer. One writer runs at a time.
    fn snapshot(&mut self) -> io::Result<SnapshotWriter>;
}
