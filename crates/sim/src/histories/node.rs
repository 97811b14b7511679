//! A log node that keeps every entry, so that a run can compare whole logs.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use bytes::Bytes;
use hopcheck_log::{Index, Leadership, Machine, SnapshotWriter};
use parking_lot::Mutex;

use crate::logs::Opener;

/// An entry is the time at which it was proposed, and a number that no other has.
pub type Entry = (u64, u64);

#[derive(Clone, Default)]
pub struct Entries(pub Arc<Mutex<Vec<Entry>>>);

fn decode(bytes: &[u8]) -> Entry {
    postcard::from_bytes(bytes).expect("an entry of this scenario")
}

impl Machine for Entries {
    fn restore(&mut self, snapshot: Option<&Path>) -> io::Result<()> {
        let bytes = snapshot.map(|folder| fs::read(folder.join("entries"))).transpose()?;
        let entries = bytes.map(|bytes| postcard::from_bytes(&bytes)).transpose();
        *self.0.lock() = entries.map_err(io::Error::other)?.unwrap_or_default();
        Ok(())
    }

    fn apply(&mut self, _: Index, entry: Bytes) -> io::Result<()> {
        self.0.lock().push(decode(&entry));
        Ok(())
    }

    fn changed_at_us(&self, later: &[Bytes]) -> u64 {
        let last = later.last().map(|it| decode(it)).or_else(|| self.0.lock().last().copied());
        last.map_or(0, |(unix_us, _)| unix_us)
    }

    fn snapshot(&mut self) -> io::Result<SnapshotWriter> {
        let bytes = postcard::to_stdvec(&*self.0.lock()).map_err(io::Error::other)?;
        Ok(Box::new(|folder| fs::write(folder.join("entries"), bytes)))
    }
}

/// What the nodes have done.
#[derive(Default)]
pub struct Record {
    pub machines: BTreeMap<String, Entries>,
    /// Each with the leader that acknowledged it.
    pub acknowledged: Vec<(Entry, String)>,
    proposed: u64,
}

/// Proposes one entry after another whenever it leads.
pub async fn run(opener: &Opener, record: Arc<Mutex<Record>>) -> anyhow::Result<()> {
    let (environment, machine) = (&opener.environment, Entries::default());
    let mut links = environment.network.listen(&environment.name);
    record.lock().machines.insert(environment.name.clone(), machine.clone());
    let log = opener.open(machine).await?;
    let proposing = async {
        loop {
            environment.dice.sleep_ms(1, 20).await;
            let Leadership::Leading(term) = log.leadership().borrow().clone() else { continue };
            record.lock().proposed += 1;
            let entry = (environment.network.unix_us(), record.lock().proposed);
            let bytes = postcard::to_stdvec(&entry).expect("plain data");
            if log.propose(term, bytes.into()).await.is_ok() {
                record.lock().acknowledged.push((entry, environment.name.clone()));
            }
        }
    };
    let serving = async {
        while let Some(link) = links.recv().await {
            log.serve(link);
        }
    };
    tokio::select! {
        () = proposing => Ok(()),
        () = serving => Ok(()),
        error = log.failed() => Err(error.into()),
    }
}
