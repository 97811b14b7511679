//! Keeps simulated switches from replacing the records of real ones.

use anyhow::ensure;
use hopcheck_api::TablesRequest;
use hopcheck_client::Client;
use hopcheck_model::Seq;
use serde_json::Value;

use crate::Config;
use crate::cluster::Cluster;

/// Fails unless each switch has no rules in the cluster, or those that a simulation left.
pub async fn check_records(cluster: &Cluster, config: &Config) -> anyhow::Result<()> {
    for name in config.switches.iter().map(|it| &it.name) {
        let own = TablesRequest { switch: name.to_string(), ..Default::default() };
        ensure!(
            is_last_change_simulated(&cluster.client, name).await?
                || cluster.base_lines(own).await?.is_empty(),
            "the cluster has rules for {name:?} that no simulation wrote, and a simulated switch \
             would replace them; use a trial cluster whose base has none for it"
        );
    }
    Ok(())
}

async fn is_last_change_simulated(client: &Client, switch: &str) -> anyhow::Result<bool> {
    let (Seq(last), _) = client.changes(switch, None).await?;
    let (_, changes) = client.changes(switch, Some(Seq(last.saturating_sub(1)))).await?;
    let Some(line) = changes.unwrap_or_default().pop() else { return Ok(false) };
    Ok(serde_json::from_str::<Value>(&line)?["meta"]["simulated"] == true)
}
