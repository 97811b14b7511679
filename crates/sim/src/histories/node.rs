//! A log node that keeps every entry, so that a run can compare whole logs.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use bytes::Bytes;
use hopcheck_ledger::{LedgerMachine, Settings};
use hopcheck_log::{Index, LeaderState, Log, Machine, SERVICE, SnapshotWriter, Term};
use hopcheck_net::HistoryId;
use parking_lot::Mutex;

use super::gateway;
use crate::logs::Opener;

/// A number that no other entry has.
pub type Entry = u64;

#[derive(Clone, Default)]
pub struct Entries(pub Arc<Mutex<Vec<Entry>>>);

pub fn decode(bytes: &[u8]) -> Entry {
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

    fn snapshot(&mut self) -> io::Result<SnapshotWriter> {
        let bytes = postcard::to_stdvec(&*self.0.lock()).map_err(io::Error::other)?;
        Ok(Box::new(|folder| fs::write(folder.join("entries"), bytes)))
    }
}

/// Keeps a real ledger too, whose files go into one snapshot after another.
struct WithLedger(Entries, LedgerMachine);

impl Machine for WithLedger {
    fn restore(&mut self, snapshot: Option<&Path>) -> io::Result<()> {
        self.0.restore(snapshot)?;
        self.1.restore(snapshot.filter(|it| it.join("manifest").exists()))
    }

    fn apply(&mut self, index: Index, entry: Bytes) -> io::Result<()> {
        self.0.apply(index, entry)?;
        self.1.apply(index, hopcheck_ledger::Entry::Notices(Vec::new()).encode())
    }

    fn snapshot(&mut self) -> io::Result<SnapshotWriter> {
        let writers = [self.0.snapshot()?, self.1.snapshot()?];
        Ok(Box::new(|folder| writers.into_iter().try_for_each(|write| write(folder))))
    }
}

#[derive(Clone, Copy)]
pub struct Acknowledged {
    pub entry: Entry,
    pub log: HistoryId,
}

/// What the nodes have done.
#[derive(Default)]
pub struct Record {
    pub machines: BTreeMap<String, Entries>,
    pub acknowledged: Vec<Acknowledged>,
    /// For each gateway, the log that it last had an acknowledgement from.
    pub followed: BTreeMap<String, HistoryId>,
    /// Whether nodes that start from now on keep a ledger.
    pub has_ledger: bool,
    /// Leaders propose nothing once they have proposed this many.
    pub most_proposed: Option<u64>,
    pub proposed: u64,
}

/// Proposes a new entry, and says which log has acknowledged it.
pub async fn propose(log: &Log, term: Term, record: &Mutex<Record>) -> Option<HistoryId> {
    record.lock().proposed += 1;
    let entry = record.lock().proposed;
    log.propose(term, postcard::to_stdvec(&entry).expect("plain data").into()).await.ok()?;
    let log = log.status().history.expect("it runs").id();
    record.lock().acknowledged.push(Acknowledged { entry, log });
    Some(log)
}

/// Proposes one entry after another whenever it leads.
pub async fn run(opener: &Opener, record: Arc<Mutex<Record>>) -> anyhow::Result<()> {
    let (environment, machine) = (&opener.environment, Entries::default());
    let mut links = environment.network.listen(&environment.name);
    record.lock().machines.insert(environment.name.clone(), machine.clone());
    let has_ledger = record.lock().has_ledger;
    let log = if has_ledger {
        let ledger =
            LedgerMachine::open(&environment.disk.folder().join("ledger"), Settings::default())?;
        opener.open(WithLedger(machine, ledger)).await?
    } else {
        opener.open(machine).await?
    };
    let proposing = async {
        loop {
            environment.dice.sleep_ms(1, 20).await;
            let LeaderState::Leading(term) = log.leadership().borrow().clone() else { continue };
            let Record { proposed, most_proposed, .. } = *record.lock();
            if most_proposed.is_none_or(|most| proposed < most) {
                propose(&log, term, &record).await;
            }
        }
    };
    let serving = async {
        let mut tasks = tokio::task::JoinSet::new();
        while let Some(link) = links.recv().await {
            match link.service.as_str() {
                SERVICE => log.serve(link),
                gateway::SERVICE => {
                    let config = opener.config.clone();
                    tasks.spawn(gateway::serve(link, log.clone(), config, record.clone()));
                }
                _ => {}
            }
        }
    };
    tokio::select! {
        () = proposing => Ok(()),
        () = serving => Ok(()),
        error = log.failed() => Err(error.into()),
    }
}
