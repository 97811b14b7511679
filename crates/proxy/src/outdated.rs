//! Watches the cluster for what outdates a record: an edit, a lost log, or another sender's change.

use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use hopcheck_model::{Name, Position, Seq};
use serde::Deserialize;
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::record::Record;

const NEWS_EVERY: Duration = Duration::from_millis(100);
const STATUS_EVERY: Duration = Duration::from_secs(5);
/// How long another sender has to install a change that it has gated, unless it asks for more.
const INSTALL_WITHIN: Duration = Duration::from_secs(30);

#[derive(Deserialize)]
struct Cut {
    seqs: HashMap<Name, Seq>,
}

#[derive(Deserialize)]
struct Status {
    founded_us: u64,
    restores: Vec<Restore>,
    position: Position,
    blind_spots: HashSet<BlindSpot>,
}

#[derive(Clone, PartialEq, Deserialize)]
struct Restore {
    unix_s: u64,
}

#[derive(PartialEq, Eq, Hash, Deserialize)]
struct BlindSpot {
    switch: Name,
    cause: String,
    since_us: Option<u64>,
}

pub struct Lookout<'a> {
    cluster: &'a Cluster,
    records: HashMap<&'a Name, &'a Arc<Record>>,
    last: Status,
    /// Others' latest changes, and when each was first seen.
    foreign: HashMap<&'a Name, (Seq, Instant)>,
}

async fn status(cluster: &Cluster) -> anyhow::Result<Status> {
    Ok(serde_json::from_str(&cluster.persist(async || cluster.client.status().await).await?)?)
}

impl<'a> Lookout<'a> {
    /// Call this before any record is sent, so that it knows which log they go to.
    pub async fn new(cluster: &'a Cluster, records: &'a [Arc<Record>]) -> anyhow::Result<Self> {
        let records = records.iter().map(|it| (&it.switch, it)).collect();
        Ok(Self { cluster, records, last: status(cluster).await?, foreign: HashMap::default() })
    }

    pub async fn watch(mut self) {
        let (mut cursor, mut due) = (String::new(), Instant::now());
        loop {
            sleep(NEWS_EVERY).await;
            let Ok((news, _)) = self.cluster.client.interfaces(&cursor).await else { continue };
            // Only a new leader's answer is whole, and that may have another log.
            if news.whole {
                due = Instant::now();
            }
            if !(news.whole || news.edited) || self.follow_edit().await.is_ok() {
                cursor = news.next;
            }
            if due <= Instant::now() && self.compare().await.is_ok() {
                due = Instant::now() + STATUS_EVERY;
            }
        }
    }

    async fn follow_edit(&self) -> anyhow::Result<()> {
        let last = self.cluster.network();
        self.cluster.fetch_network().await?;
        if !self.cluster.network().vrfs().eq(last.vrfs()) {
            self.records.values().for_each(|it| it.note_outdated());
        }
        Ok(())
    }

    async fn compare(&mut self) -> anyhow::Result<()> {
        let before = std::mem::replace(&mut self.last, status(self.cluster).await?);
        let lineage = |it: &Status| (it.founded_us, it.restores.clone());
        if lineage(&self.last) != lineage(&before) {
            self.records.values().for_each(|it| it.note_outdated());
        }
        let new = self.last.blind_spots.difference(&before.blind_spots);
        let blind =
            new.filter(|it| it.cause != "stale").filter_map(|it| self.records.get(&it.switch));
        blind.for_each(|it| it.note_outdated());
        let Cut { seqs } =
            serde_json::from_str(&self.cluster.client.cut(self.last.position).await?)?;
        for (name, seq) in seqs {
            if let Some(&record) = self.records.get(&name)
                && record.is_foreign(seq)
                && !(record.has_other_writers()
                    && self.may_yet_be_installed(&record.switch, seq).await?)
            {
                record.note_outdated();
            }
        }
        Ok(())
    }

    /// Whether the sender of the switch's latest change still has time, if it gated that.
    async fn may_yet_be_installed(&mut self, switch: &'a Name, seq: Seq) -> anyhow::Result<bool> {
        let latest = self.foreign.entry(switch).or_insert((seq, Instant::now()));
        if latest.0 != seq {
            *latest = (seq, Instant::now());
        }
        Ok(latest.1.elapsed() < INSTALL_WITHIN
            || !self.cluster.client.changes_and_claim(switch, Some(seq)).await?.awaited.is_empty())
    }
}
