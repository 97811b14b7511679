//! What an operator asks of a running log: its status, a backup, or other members.

use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use futures::future::join_all;
use hopcheck_net::{Config, Link, Node, Role, Transport};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout};

use crate::folder::create_private;
use crate::host::{RealHost, SharedHost};
use crate::peer::{CallError, call};
use crate::raft::Members;
use crate::snapshot::Manifest;
use crate::wire::{Declined, Request};
use crate::{Host, Index, LogError, LogStatus, transfer};

const ANSWER: Duration = Duration::from_secs(2);
const FIND_LEADER: Duration = Duration::from_secs(15);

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
    pub fn on(host: std::sync::Arc<dyn Host>, config: &Config) -> Self {
        Self { config: config.clone(), host }
    }

    /// Each log node's own status, or why it gave none.
    pub async fn statuses(&self) -> Vec<(Node, Result<LogStatus, String>)> {
        let ask = async |node: &Node| -> Result<_, CallError> {
            let asking =
                async { call(&mut self.host.connect(node.clone()).await?, &Request::Status).await };
            timeout(ANSWER, asking).await?
        };
        let nodes = self.config.nodes_with(Role::Log);
        join_all(nodes.map(async |node| (node.clone(), ask(node).await.map_err(|e| e.to_string()))))
            .await
    }

    /// Makes the log's members exactly the log nodes of the cluster file. New ones must be running.
    pub async fn set_members(&self) -> Result<(), LogError> {
        let request = Request::SetMembers(Members::listed_in(&self.config));
        self.ask_leader(&request).await.map(|((), _)| ())
    }

    /// Writes into `folder`, which must be new or empty, all that was committed before the call.
    /// `progress` gets the bytes so far and in all. Returns the index of the last entry.
    pub async fn backup(
        &self,
        folder: &Path,
        mut progress: impl FnMut(u64, u64),
    ) -> Result<Index, LogError> {
        let prepare = || {
            fs::create_dir_all(folder)?;
            match fs::read_dir(folder)?.next() {
                Some(_) => Err(io::Error::other("a backup needs a new or empty folder")),
                None => Ok(()),
            }
        };
        prepare().map_err(LogError::disk(folder))?;
        let (manifest, mut link) = self.ask_leader::<Manifest>(&Request::Backup).await?;
        create_private(&folder.join("files")).map_err(LogError::disk(folder))?;
        let (mut received, total) = (0, manifest.total_bytes());
        let count = |bytes| {
            received += bytes;
            progress(received, total);
        };
        let receiving = transfer::receive(&self.host, &manifest, folder, None, &mut link, count);
        receiving.await.map_err(LogError::disk(folder))?;
        Ok(manifest.covers.last.map_or(0, |last| last.index))
    }

    /// The leader may be a node that the cluster file no longer lists.
    async fn ask_leader<T: DeserializeOwned>(
        &self,
        request: &Request,
    ) -> Result<(T, Link), LogError> {
        let deadline = Instant::now() + FIND_LEADER;
        loop {
            let statuses = self.statuses().await;
            let known = statuses.iter().filter_map(|(_, status)| status.as_ref().ok());
            let latest = known.filter(|status| status.leader.is_some()).max_by_key(|s| s.term);
            if let Some(leader) = latest.and_then(|status| self.leader_in(status)) {
                let asking = async {
                    let mut link = self.host.connect(leader).await?;
                    Ok((call(&mut link, request).await?, link))
                };
                match asking.await {
                    Ok(answer) => return Ok(answer),
                    Err(CallError::Declined(Declined::Failed(why))) => {
                        return Err(LogError::Refused(why));
                    }
                    Err(error) => tracing::debug!(%error, "the log's leader has changed"),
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

    fn leader_in(&self, status: &LogStatus) -> Option<Node> {
        let name = status.leader.as_ref()?;
        let member = status.members.iter().find(|member| member.name == *name);
        let logged = member.map(|member| Node::new(name, Role::Log, &member.address));
        self.config.node(name).ok().cloned().or(logged)
    }
}
