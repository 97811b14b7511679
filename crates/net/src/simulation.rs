//! Lets a simulation run a whole node, unchanged, on one thread with no sockets.
//!
//! The simulation takes over a thread. Code that would reach the operating system, for a socket, a
//! thread, a sync or the date, asks [`current`] first. Outside a simulation, that is always `None`.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::path::Path;
use std::pin::Pin;
use std::sync::Arc;

use tokio::sync::mpsc;

use crate::{Link, LinkError};

pub type Connecting = Pin<Box<dyn Future<Output = Result<Link, LinkError>> + Send>>;

/// Stands in for the network, the disks and the calendar. Nodes are reached by name.
pub trait Simulation: Send + Sync {
    fn connect(&self, from: &str, to: &str, service: &str) -> Connecting;

    fn listen(&self, name: &str) -> mpsc::Receiver<Link>;

    /// Makes `file`, which is open at `path`, durable.
    fn sync(&self, path: &Path, file: &File) -> io::Result<()>;

    fn unix_us(&self) -> u64;
}

thread_local! {
    static CURRENT: RefCell<Option<Arc<dyn Simulation>>> = const { RefCell::new(None) };
}

/// Gives this thread over to a simulation, or takes it back.
pub fn set(simulation: Option<Arc<dyn Simulation>>) {
    CURRENT.set(simulation);
}

pub fn current() -> Option<Arc<dyn Simulation>> {
    CURRENT.with_borrow(Clone::clone)
}

pub fn is_active() -> bool {
    CURRENT.with_borrow(Option::is_some)
}
