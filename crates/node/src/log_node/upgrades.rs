//! The cluster's [`Format`], which the log holds, and which rises only once every node knows the new one.

use std::path::Path;

use hopcheck_cluster::message::Status;
use hopcheck_ledger::{Entry, Error, head_of_snapshot};
use hopcheck_log::Term;
use hopcheck_net::Format;

use super::requests::{Serving, Stop};
use super::{LogNode, status};

/// Takes up the log's format, and fails if this build doesn't know it.
pub fn follow(node: &LogNode) -> anyhow::Result<()> {
    let format = node.ledger.head().format();
    ensure_known(format)?;
    node.transport.releases().set_format(format);
    Ok(())
}

/// Fails if this build is too old to go on from the snapshot. It doesn't look for damage.
pub fn check_format_of(snapshot: &Path) -> anyhow::Result<()> {
    match head_of_snapshot(snapshot) {
        Ok(head) => ensure_known(head.format()),
        Err(newer @ Error::NewerFormat { .. }) => Err(newer.into()),
        Err(_) => Ok(()),
    }
}

fn ensure_known(format: Format) -> anyhow::Result<()> {
    anyhow::ensure!(
        format <= Format::NEWEST,
        "the cluster has been raised to format {format}, and this release knows formats up to {}; \
         run a newer one",
        Format::NEWEST
    );
    Ok(())
}

/// Call this before a leader logs anything else. It returns false if the term is over.
pub async fn begin_term(node: &LogNode, term: Term) -> anyhow::Result<bool> {
    let is_new = node.ledger.head().setup.is_none();
    let is_leading = reach(node, term, if is_new { Format::NEWEST } else { Format::OLDEST }).await;
    follow(node).map(|()| is_leading)
}

pub async fn raise(serving: &Serving<'_>, format: Format) -> Result<(), Stop> {
    let Serving { node, leadership, .. } = *serving;
    let nodes = status::gather(node, leadership).await?.nodes;
    // Or the old program would seem to have finished the upgrade.
    if let Some(newer) = nodes.iter().find(|it| it.newest_format > Some(format.0)) {
        return Err(format!("{} knows a later one; run this with its release", newer.name).into());
    }
    if node.ledger.head().logged_format() >= Some(format) {
        return Ok(());
    }
    for other in nodes {
        match other.release.zip(other.newest_format) {
            Some((_, newest)) if newest >= format.0 => {}
            Some((old, _)) => {
                return Err(format!("{} still runs {old}; upgrade it first", other.name).into());
            }
            None => {
                return Err(
                    format!("{} is down; start it on the new release first", other.name).into()
                );
            }
        }
    }
    reach(node, leadership.term, format).await.then_some(()).ok_or(Stop::Retry)
}

/// Says whether the log now has at least this format.
async fn reach(node: &LogNode, term: Term, format: Format) -> bool {
    let _alone = node.raising_format.lock().await;
    let entry = Entry::format(format);
    node.ledger.head().logged_format() >= Some(format)
        || node.log.propose(term, entry.encode()).await.is_ok()
}

pub fn describe(node: &LogNode, status: &mut Status) {
    let releases = node.transport.releases();
    status.format = node.ledger.head().format().0;
    for other in &mut status.nodes {
        let is_self = other.name == node.name;
        let release = if is_self { Some(releases.own().into()) } else { releases.of(&other.name) };
        (other.release, other.newest_format) =
            release.map(|it| (it.version.clone(), it.newest.0)).unzip();
    }
}
