//! Remembers that a pipeline is saved and not committed, so that reads and writes aren't of the tables that forward.
//!
//! No reading shows that. The record tells any later proxy, but it misses what passes in an outage, and a
//! restore sets it back. So a file has it too, and the later of the two is right.

use std::path::PathBuf;

use hopcheck_model::Seq;
use serde::{Deserialize, Serialize};

use super::Switch;
use crate::config::Config;
use crate::outdated::log_began_us;
use crate::record::Record;

/// The id of such a switch's unmodelled rule.
pub const STAGED: &str = "staged";
const SINCE: &str = "since_us ";

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Staging {
    since_us: i64,
    pub is_staged: bool,
    /// The record has had it. If that no longer does, another proxy has seen the commit.
    #[serde(default)]
    was_recorded: bool,
}

impl Staging {
    pub fn why(self) -> String {
        format!(
            "a pipeline is saved and not committed; if the switch has dropped it, send its present one \
             through the proxy with RECONCILE_AND_COMMIT; {SINCE}{}",
            self.since_us
        )
    }

    pub fn noted(config: &Config, switch: &str) -> Option<Self> {
        serde_json::from_slice(&std::fs::read(file_of(config, switch)?).ok()?).ok()
    }

    fn of_rule(why: &str) -> Self {
        let since_us = why.rsplit_once(SINCE).and_then(|it| it.1.parse().ok());
        Self { since_us: since_us.unwrap_or(0), is_staged: true, was_recorded: false }
    }
}

impl Switch {
    /// Waits through any outage.
    pub async fn recall_staging(&self) -> anyhow::Result<()> {
        let Record { cluster, switch, .. } = &*self.record;
        let recorded = match cluster.last_seq(switch).await? {
            Seq(0) => None,
            _ => cluster.why_unmodelled(switch, STAGED).await?.as_deref().map(Staging::of_rule),
        };
        let noted = match self.first_noted {
            Some(it) if it.was_recorded && log_began_us(cluster).await? < it.since_us => None,
            noted => noted,
        };
        let latest = *self.recalled.get_or_init(|| recorded.max(noted).unwrap_or_default());
        self.staging.send_modify(|it| _ = it.get_or_insert(latest));
        Ok(())
    }

    pub(super) fn is_staged(&self) -> bool {
        self.staging.borrow().is_some_and(|it| it.is_staged)
    }

    pub(super) async fn note_if_recorded(&self) {
        let unrecorded = self.staging.borrow().filter(|it| it.is_staged && !it.was_recorded);
        if let Some(staging) = unrecorded
            && self.record.unmodelled_by() == Some(STAGED)
            && self.record.is_accepted().await
        {
            let _turn = self.turn().await;
            if *self.staging.borrow() == unrecorded {
                let recorded = Staging { was_recorded: true, ..staging };
                self.note_staging(recorded).await;
                self.staging.send_replace(Some(recorded));
            }
        }
    }

    /// Returns what takes that back.
    pub(super) async fn set_staged(&self, is_staged: bool) -> impl Future<Output = ()> {
        let (known, noted) =
            (*self.staging.borrow(), Staging::noted(&self.shared.config, &self.record.switch));
        if known.is_none_or(|it| it.is_staged != is_staged) {
            let earliest_us = known.max(noted).map_or(0, |it| it.since_us.saturating_add(1));
            let new = Staging {
                since_us: hopcheck_api::unix_us().max(earliest_us),
                is_staged,
                was_recorded: false,
            };
            self.note_staging(new).await;
            self.staging.send_replace(Some(new));
        }
        async move {
            self.note_staging(noted.unwrap_or_default()).await;
            self.staging.send_modify(|it| *it = known.or(self.recalled.get().copied()));
        }
    }

    /// A disk that fails stops no call, since the record mostly does as well.
    async fn note_staging(&self, staging: Staging) {
        let Some(file) = file_of(&self.shared.config, &self.record.switch) else { return };
        let folder = self.shared.config.data.clone();
        let write = move || {
            let written = hopcheck_net::create_folder(&folder, 0o700).and_then(|()| {
                hopcheck_net::replace_privately(&file, &serde_json::to_vec(&staging)?)
            });
            if let Err(problem) = written {
                tracing::warn!(?file, %problem, "can't note whether a pipeline is saved; set `data`");
            }
        };
        drop(tokio::task::spawn_blocking(write).await);
    }
}

/// Simulated switches end with the proxy.
fn file_of(config: &Config, switch: &str) -> Option<PathBuf> {
    let name = switch.replace('%', "%25").replace('/', "%2F");
    (!config.is_simulated).then(|| config.data.join(format!("{name}.pipeline")))
}
