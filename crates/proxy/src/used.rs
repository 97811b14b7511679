//! Which VRFs and families the network routes at all.
//!
//! gNMI can't tell an empty table from one that a switch doesn't stream. Most switches have many empty
//! ones, so only those are doubted in which the cluster has a route, on any switch.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use hopcheck_api::{Destination, TablesRequest, TablesResponse};
use hopcheck_client::Error;
use hopcheck_model::{Family, Name, Op, Prefix, json};
use tokio::sync::watch;

use crate::cluster::Cluster;

const ASK_EVERY: Duration = Duration::from_secs(10);

/// A table stays in use once it has been, since its last routes may be those that a reading lacks.
#[derive(Clone, Default)]
pub struct TablesInUse(pub BTreeSet<(Name, Family)>);

impl TablesInUse {
    pub fn has_family(&self, family: Family) -> bool {
        self.0.iter().any(|it| it.1 == family)
    }
}

pub async fn follow(cluster: &Cluster, in_use: &watch::Sender<Arc<TablesInUse>>) {
    loop {
        tokio::time::sleep(ASK_EVERY).await;
        drop(update(cluster, in_use).await);
    }
}

pub async fn update(
    cluster: &Cluster,
    in_use: &watch::Sender<Arc<TablesInUse>>,
) -> Result<(), Error> {
    while !in_use.is_closed() {
        let (network, mut known) = (cluster.network(), TablesInUse::clone(&in_use.borrow()));
        let all = network.vrfs().flat_map(|(_, vrf)| Family::ALL.map(|it| (vrf.clone(), it)));
        let others = Vec::from_iter(all.filter(|it| !known.0.contains(it)));
        let found = cluster.persist(async || some_in_use(cluster, &others).await).await?;
        if found.is_empty() {
            break;
        }
        known.0.extend(found);
        in_use.send_replace(known.into());
    }
    Ok(())
}

/// It finds none only if none is. A table can have millions of routes, so it stops at the first ones.
async fn some_in_use(
    cluster: &Cluster,
    tables: &[(Name, Family)],
) -> Result<Vec<(Name, Family)>, Error> {
    if tables.is_empty() {
        return Ok(Vec::new());
    }
    let whole = |(vrf, family): &(Name, Family)| Destination {
        vrf: vrf.to_string(),
        prefix: Prefix::all(*family).to_string(),
    };
    let request =
        TablesRequest { within: tables.iter().map(whole).collect(), ..Default::default() };
    let (mut network, mut found) = (Default::default(), BTreeSet::new());
    let take = |response: TablesResponse| {
        if response.position.is_some() {
            network =
                json::parse_network(response.network.as_bytes()).map_err(std::io::Error::other)?;
        }
        for line in &response.base {
            let line = json::parse_base_line(&network, line.as_bytes());
            for op in line.map_err(std::io::Error::other)?.ops {
                if let Op::SetRoute { vrf, dst, .. } = op {
                    found.insert((network.vrf_name(vrf).clone(), dst.family()));
                }
            }
        }
        found.retain(|it| tables.contains(it));
        if found.is_empty() { Ok(()) } else { Err(std::io::ErrorKind::Interrupted.into()) }
    };
    match cluster.client.tables(request, take).await {
        Err(error @ Error::Unreachable(_)) => Err(error),
        // The credential may read only its own switches' rules, so any table may be in use.
        Err(_) if found.is_empty() => Ok(tables.to_vec()),
        _ => Ok(found.into_iter().collect()),
    }
}
