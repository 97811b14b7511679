//! Asks zebra how its stream is getting on, over the socket that `vtysh` uses.
//!
//! Its main thread both answers and walks the routes, so an answer shows that the walk isn't stalled.

use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use serde_json::Value;

use crate::process::ProcEntry;

const USUAL_PATH: &str = "/var/run/frr/zebra.vty";
const PATIENCE: Duration = Duration::from_secs(1);
const MOST_BYTES: u64 = 1 << 16;

/// Where zebra's socket is.
#[derive(Clone)]
pub enum Vty {
    /// Where its process listens, or else in the usual place.
    Found,
    At(PathBuf),
    /// Zebra isn't asked. That lets an agent work with no access to the socket, but it then takes a
    /// zebra that stalls in its sleep to have sent all. See `journal/agent-small-fixes.md`.
    None,
}

impl Vty {
    pub fn path(&self, zebra: Option<&ProcEntry>) -> Option<PathBuf> {
        match self {
            Vty::Found => {
                Some(zebra.and_then(|it| it.socket("zebra.vty")).unwrap_or(USUAL_PATH.into()))
            }
            Vty::At(path) => Some(path.clone()),
            Vty::None => None,
        }
    }
}

/// How often zebra has found its buffer full. Only that makes it pause in its walk, for a second.
///
/// Its count of buffered bytes is of no use: it keeps those that a broken connection discarded.
pub fn buffer_full_hits(path: &Path) -> anyhow::Result<u64> {
    let stream = UnixStream::connect(path)?;
    stream.set_read_timeout(Some(PATIENCE))?;
    let mut stream = BufReader::new(stream);
    ask(&mut stream, "enable")?;
    let counters: Value = serde_json::from_slice(&ask(&mut stream, "show fpm counters json")?)?;
    counters["buffer-full-hits"].as_u64().context("its counters have no \"buffer-full-hits\"")
}

/// A command ends in a zero byte, and its output in three of them and a status.
fn ask(stream: &mut BufReader<UnixStream>, command: &str) -> anyhow::Result<Vec<u8>> {
    stream.get_mut().write_all(&[command.as_bytes(), &[0]].concat())?;
    let (mut output, mut ending) = (Vec::new(), [0; 3]);
    stream.take(MOST_BYTES).read_until(0, &mut output)?;
    stream.read_exact(&mut ending)?;
    ensure!(output.pop() == Some(0) && ending == [0; 3], "`{command}` failed");
    Ok(output)
}
