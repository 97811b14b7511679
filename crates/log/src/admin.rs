//! What an operator asks of a running log: its status, a backup, or other members.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use futures::future::join_all;
use hopcheck_net::{
    Config, Link, Node, Release, Role, Transport, create_folder, create_private_folder,
};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout};

use crate::host::{RealHost, SharedHost};
use crate::peer::{CallError, call};
use crate::raft::Members;
use crate::snapshot::Manifest;
use crate::wire::{Declined, Request};
use crate::{Host, Index, LogError, LogStatus, backup, transfer};

const ANSWER: Duration = Duration::from_secs(2);
const FIND_LEADER: Duration = Duration::from_secs(15);
const BACKUP_TRIES: u32 = 3;
/// How often the search for a leader begins afresh after a long request has broken off.
const LONG_TRIES: u32 = 5;

/// A client of the log nodes in a cluster file.
pub struct Admin {
    config: Config,
    host: SharedHost,
}

impl Admin {
    /// With TLS, `holder` names the credential to use in the cluster's `tls` folder. Must be
    /// called inside a tokio runtime.
    pub fn new(config: &Config, holder: &str) -> Result<Self, LogError> {
        let host = RealHost::start(Transport::new(config, holder)?).map_err(LogError::stopped)?;
        Ok(Self::on(host, config))
    }

    /// Like [`Self::new`], on a simulated host.
    pub fn on(host: Arc<dyn Host>, config: &Config) -> Self {
        Self { config: config.clone(), host }
    }

    /// Each log node's own status, or why it gave none.
    pub async fn statuses(&self) -> Vec<(Node, Result<LogStatus, String>)> {
        let nodes = self.config.nodes_with(Role::Log);
        let mut all =
            join_all(nodes.map(async |node| (node.clone(), self.ask_status(node).await))).await;
        // One that is too old for its peers only knows that they don't answer.
        let releases = all.iter().filter_map(|(_, answer)| answer.as_ref().ok()?.1.clone());
        let strictest = releases.max_by_key(|it| it.oldest);
        for (node, answer) in &mut all {
            if let (Ok((status, Some(own))), Some(strictest)) = (answer, &strictest) {
                let too_old = own.check_against(&node.name, strictest).err();
                status.waiting_for = too_old.or(status.waiting_for.take());
            }
        }
        all.into_iter().map(|(node, answer)| (node, answer.map(|(status, _)| status))).collect()
    }

    async fn status_of(&self, node: &Node) -> Result<LogStatus, String> {
        Ok(self.ask_status(node).await?.0)
    }

    async fn ask_status(&self, node: &Node) -> Result<(LogStatus, Option<Arc<Release>>), String> {
        let asking = async {
            let mut link = self.host.connect(node.clone()).await?;
            Ok((call(&mut link, &Request::Status).await?, link.sender.peer_release))
        };
        let answered = async { timeout(ANSWER, asking).await? };
        answered.await.map_err(|error: CallError| error.to_string())
    }

    /// The node that says that it leads, for each history that has one. A follower's word is not
    /// enough: it also hears a leader that has no quorum. The cluster file may no longer list it.
    pub async fn leaders(&self, statuses: &[(Node, Result<LogStatus, String>)]) -> Vec<Node> {
        let mut known: Vec<_> = statuses.iter().filter_map(|it| it.1.as_ref().ok()).collect();
        known.sort_by_key(|status| status.term);
        let named = known.iter().filter_map(|it| Some((it.history, self.leader_in(it, statuses)?)));
        let mut leaders = Vec::new();
        for node in named.collect::<BTreeMap<_, _>>().into_values() {
            let own = match statuses.iter().find(|(asked, _)| *asked == node) {
                Some((_, status)) => status.clone(),
                None => self.status_of(&node).await,
            };
            if own
                .is_ok_and(|it| it.leader.as_ref() == Some(&node.name) && it.waiting_for.is_none())
            {
                leaders.push(node);
            }
        }
        leaders
    }

    /// Makes the log's members exactly the log nodes of the cluster file. New ones must be running.
    pub async fn set_members(&self) -> Result<(), LogError> {
        let wanted = Members::listed_in(&self.config);
        let names = wanted.names(|_| true);
        self.ask_leader::<()>(&Request::SetMembers(wanted)).await?;
        // The change is committed. A status that is asked for next should show that too.
        let shows_them = |status: &LogStatus| {
            let listed = status.members.iter().map(|it| (&it.name, it.voter));
            listed.eq(names.iter().map(|name| (name, true)))
        };
        let until_shown = async |node| {
            while self.status_of(node).await.is_ok_and(|it| !shows_them(&it)) {
                sleep(Duration::from_millis(20)).await;
            }
        };
        _ = timeout(ANSWER, join_all(self.config.nodes_with(Role::Log).map(until_shown))).await;
        Ok(())
    }

    /// Writes into `folder`, which must be new or empty, all that was committed before the call.
    /// `progress` gets the bytes so far and in all. Returns the index of the last entry.
    pub async fn backup(
        &self,
        folder: &Path,
        mut progress: impl FnMut(u64, u64),
    ) -> Result<Index, LogError> {
        let prepare = || {
            create_folder(folder, 0o777)?;
            match fs::read_dir(folder)?.next() {
                Some(_) => Err(io::Error::other("a backup needs a new or empty folder")),
                None => Ok(()),
            }
        };
        prepare().map_err(LogError::disk(folder))?;
        let mut tries = 1;
        loop {
            let (manifest, mut link) = self.ask_leader::<Manifest>(&Request::Backup).await?;
            create_private_folder(&folder.join("files")).map_err(LogError::disk(folder))?;
            backup::note_cluster(folder, &self.config).map_err(LogError::disk(folder))?;
            let (mut received, total) = (0, manifest.total_bytes());
            let count = |bytes| {
                received += bytes;
                progress(received, total);
            };
            match transfer::receive(&self.host, &manifest, folder, None, &mut link, count).await {
                Ok(()) => return Ok(manifest.covers.last.map_or(0, |last| last.index)),
                // That leader has failed, or found its own copy damaged. The next has another.
                Err(error) if transfer::is_broken_off(&error) && tries < BACKUP_TRIES => {
                    fs::remove_dir_all(folder.join("files")).map_err(LogError::disk(folder))?;
                    tries += 1;
                }
                Err(error) => return Err(LogError::disk(folder)(error)),
            }
        }
    }

    async fn ask_leader<T: DeserializeOwned>(
        &self,
        request: &Request,
    ) -> Result<(T, Link), LogError> {
        let (mut deadline, mut long_tries) = (Instant::now() + FIND_LEADER, 0);
        loop {
            let statuses = self.statuses().await;
            let mut leaders = self.leaders(&statuses).await;
            if let [one, other, ..] = &leaders[..] {
                return Err(LogError::Refused(format!(
                    "the cluster file has nodes of two logs, led by {} and by {}",
                    one.name, other.name
                )));
            }
            if let Some(leader) = leaders.pop() {
                if let Some(named) = self.config.log_id.get()
                    && let Ok(LogStatus { history: Some(led), .. }) = self.status_of(&leader).await
                    && led.id() != named
                {
                    return Err(LogError::Refused(format!(
                        "{} leads {led}, but the cluster file names the log {named}",
                        leader.name
                    )));
                }
                let asking = async {
                    let mut link = self.host.connect(leader.clone()).await?;
                    Ok((call(&mut link, request).await?, link))
                };
                let asked_at = Instant::now();
                let answer = tokio::select! {
                    biased;
                    answer = asking => answer,
                    () = self.until_replaced(&leader) => {
                        deadline = Instant::now() + FIND_LEADER;
                        Err(Declined::NotLeading.into())
                    }
                };
                match answer {
                    Ok(answer) => return Ok(answer),
                    Err(CallError::Declined(Declined::Failed(why))) => {
                        return Err(LogError::Refused(why));
                    }
                    Err(error) => tracing::debug!(%error, "the log's leader has changed"),
                }
                if asked_at.elapsed() > ANSWER && long_tries < LONG_TRIES {
                    (deadline, long_tries) = (Instant::now() + FIND_LEADER, long_tries + 1);
                }
            }
            if Instant::now() > deadline {
                let describe = |(node, status): &(Node, Result<LogStatus, String>)| match status {
                    Ok(status) => {
                        let state = status.waiting_for.as_deref().unwrap_or("running");
                        format!("\n  {}: {state}", node.name)
                    }
                    Err(error) => format!("\n  {}: {error}", node.name),
                };
                let nodes: String = statuses.iter().map(describe).collect();
                return Err(LogError::Refused(format!("found no leader of the log:{nodes}")));
            }
            sleep(Duration::from_millis(100)).await;
        }
    }

    /// A request may rightly take long, but one to a leader that has frozen would never end.
    async fn until_replaced(&self, leader: &Node) {
        let mut heard_at = Instant::now();
        while heard_at.elapsed() < FIND_LEADER {
            sleep(ANSWER).await;
            if self.status_of(leader).await.is_ok_and(|it| it.leader.as_ref() == Some(&leader.name))
            {
                heard_at = Instant::now();
            } else if !self.leaders(&self.statuses().await).await.is_empty() {
                return;
            }
        }
    }

    /// Where the cluster file has it, unless the node of its name there takes no part in the log.
    fn leader_in(
        &self,
        status: &LogStatus,
        all: &[(Node, Result<LogStatus, String>)],
    ) -> Option<Node> {
        let name = status.leader.as_ref()?;
        let member = status.members.iter().find(|member| member.name == *name);
        let logged = member.map(|member| Node::new(name, Role::Log, &member.address));
        let (listed, own) =
            all.iter().find(|it| it.0.name == *name).map(|it| (&it.0, &it.1)).unzip();
        let is_left_out = own.is_some_and(|it| it.as_ref().is_ok_and(|it| !it.caught_up));
        listed.filter(|_| !is_left_out).cloned().or(logged)
    }
}
