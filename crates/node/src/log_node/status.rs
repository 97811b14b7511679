//! Adds what the log, the ledger and the cluster file know to the leader's status.

use hopcheck_cluster::message::{NodeStatus, Status};
use hopcheck_log::Deposed;
use hopcheck_net::Role;

use super::LogNode;
use super::leadership::Leadership;
use crate::process::memory_bytes;

pub async fn gather(node: &LogNode, leadership: &Leadership) -> Result<Status, Deposed> {
    let mut status = leadership.call(|leader| leader.status()).await?;
    status.leader = node.name.clone();
    let ancestry = super::restores::ancestry(node);
    (status.founded_us, status.restores) = (ancestry.founded_us, ancestry.restores);
    status.lost_branch = super::restores::lost_branch(node);
    (status.open_faults, status.faults_may_be_missing) =
        super::faults::count(node, leadership, &status);
    status.webhooks = leadership.desk.delivery.statuses(&node.ledger);
    status.retained_from = node.ledger.oldest();
    status.history_cut_short = node.ledger.is_cut_short();
    let log = node.log.status();
    status.redundant &= log.members.iter().all(|member| member.caught_up || !member.voter);
    let members = log.members.into_iter().map(|member| {
        let leads = member.name == node.name;
        NodeStatus {
            name: member.name,
            role: Role::Log.to_string(),
            address: Some(member.address),
            up: member.reachable,
            caught_up: member.caught_up,
            memory_bytes: leads.then(memory_bytes),
            note: match (leads, member.voter) {
                (true, _) => log.disk_trouble.clone(),
                (false, true) => None,
                (false, false) => Some("being added".into()),
            },
            ..NodeStatus::default()
        }
    });
    status.nodes.splice(..0, members);
    for gateway in node.config.nodes_with(Role::Gateway) {
        let address = Some(gateway.address.clone());
        match status.nodes.iter_mut().find(|listed| listed.name == gateway.name) {
            Some(listed) => listed.address = address,
            None => status.nodes.push(NodeStatus {
                name: gateway.name.clone(),
                role: Role::Gateway.to_string(),
                address,
                ..NodeStatus::default()
            }),
        }
    }
    status.nodes.iter_mut().for_each(|it| it.clock_ahead_us = node.presence.wrong_by_us(&it.name));
    super::upgrades::describe(node, &mut status);
    Ok(status)
}
