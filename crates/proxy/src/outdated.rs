//! Watches the cluster for what outdates a record: an edit, a lost log, another sender's change, or an
//! overdue one.

use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use hopcheck_api::InstallState;
use hopcheck_model::{Name, Position, Seq};
use serde::Deserialize;
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::Cluster;
use crate::record::Record;

const NEWS_EVERY: Duration = Duration::from_millis(100);
const STATUS_EVERY: Duration = Duration::from_secs(5);
/// How long another sender has to install a change that it has gated, unless it asks for more.
const INSTALL_WITHIN: Duration = Duration::from_secs(30);
/// A wait that takes longer is behind another pending change.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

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
    #[serde(default)]
    overdue: Vec<(Name, Seq)>,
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
    /// Others' latest changes, and when each switch should have told of them.
    foreign: HashMap<&'a Name, (Seq, Instant)>,
    /// How long a switch that is followed by gNMI takes to tell of a change.
    told_within: Duration,
}

async fn status(cluster: &Cluster) -> anyhow::Result<Status> {
    Ok(serde_json::from_str(&cluster.persist(async || cluster.client.status().await).await?)?)
}

/// No record that was made after this time has been lost.
pub async fn log_began_us(cluster: &Cluster) -> anyhow::Result<i64> {
    let Status { founded_us, restores, .. } = status(cluster).await?;
    Ok(restores
        .iter()
        .map(|it| (it.unix_s + 1) * 1_000_000)
        .fold(founded_us, u64::max)
        .try_into()?)
}

impl<'a> Lookout<'a> {
    /// Call this before any record is sent, so that it knows which log they go to.
    pub async fn new(
        cluster: &'a Cluster,
        records: &'a [Arc<Record>],
        told_within: Duration,
    ) -> anyhow::Result<Self> {
        let records = records.iter().map(|it| (&it.switch, it)).collect();
        let last = status(cluster).await?;
        let lookout = Self { cluster, records, last, foreign: HashMap::default(), told_within };
        lookout.note_restored();
        Ok(lookout)
    }

    fn note_restored(&self) {
        let restored = self.last.blind_spots.iter().filter(|it| it.cause == "restored");
        let restored = HashSet::from_iter(restored.map(|it| &it.switch));
        self.records.iter().for_each(|(name, record)| record.set_restored(restored.contains(name)));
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
        self.note_restored();
        let lineage = |it: &Status| (it.founded_us, it.restores.clone());
        if lineage(&self.last) != lineage(&before) {
            self.records.values().for_each(|it| it.note_outdated());
        }
        let new = self.last.blind_spots.difference(&before.blind_spots);
        let blind =
            new.filter(|it| it.cause != "stale").filter_map(|it| self.records.get(&it.switch));
        blind.for_each(|it| it.note_outdated());
        // A report that repeats a gated change accounts for its `seq`, but confirms nothing.
        for (switch, seq) in &self.last.overdue {
            let record = self.records.get(switch).filter(|it| *seq <= it.last_seq());
            record.into_iter().for_each(|it| it.note_outdated());
        }
        let Cut { seqs } =
            serde_json::from_str(&self.cluster.client.cut(self.last.position).await?)?;
        for (name, seq) in seqs {
            if let Some(&record) = self.records.get(&name)
                && record.is_foreign(seq)
                && !(record.has_other_writers() && self.may_yet_be_installed(record, seq).await?)
            {
                record.note_outdated();
            }
        }
        Ok(())
    }

    /// Whether the switch may yet tell of others' changes, of which this is the latest.
    async fn may_yet_be_installed(&mut self, record: &'a Record, seq: Seq) -> anyhow::Result<bool> {
        let (switch, own) = (&record.switch, record.last_seq());
        let earlier =
            self.foreign.get(switch).copied().filter(|it| (own.next()..=seq).contains(&it.0));
        let (asked, mut due) = earlier.unwrap_or((own, Instant::now() + self.told_within));
        if self.is_any_pending(switch, asked.next(), seq).await {
            due = Instant::now() + INSTALL_WITHIN;
        }
        self.foreign.insert(switch, (seq, due));
        Ok(Instant::now() < due
            || !self.cluster.client.changes_and_claim(switch, Some(seq)).await?.awaited.is_empty())
    }

    /// Only a wait tells a gated change from a report. It also keeps time alone from counting that change
    /// as installed, which is right, since this proxy would see the install.
    async fn is_any_pending(&self, switch: &Name, first: Seq, last: Seq) -> bool {
        let ask = async {
            for seq in first.0..=last.0 {
                let answer = self.cluster.installer.wait(switch, Seq(seq)).await;
                if !answer.is_ok_and(|it| it.state() == InstallState::NotPending) {
                    return true;
                }
            }
            false
        };
        timeout(ANSWER_WITHIN, ask).await.unwrap_or(true)
    }
}
