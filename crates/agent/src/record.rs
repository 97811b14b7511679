//! Reads what the cluster has recorded of the switch.

use std::sync::Arc;
use std::time::Duration;

use hopcheck_api::{AgentClaim, Destination, HistoryRequest, TablesRequest, TablesResponse};
use hopcheck_client::{Client, Error, Stub};
use hopcheck_model::{Action, Change, Network, Op, Seq, json};
use serde_json::Value;

use crate::RETRY;
use crate::reporter::Reading;

pub struct Fetched {
    /// As it is now, if it was asked for.
    pub network: Option<Network>,
    pub last_seq: Seq,
    /// The last of the changes that were asked for, and whether those are all.
    pub changes: Vec<Change>,
    pub is_whole: bool,
    /// The last among all that were asked for.
    pub claim: Option<AgentClaim>,
    pub blindness: Blindness,
}

#[derive(Default)]
pub struct Blindness {
    /// The switch is a blind spot that no further report would end.
    pub needs_resync: bool,
    /// Its last report that is held.
    pub held: Option<Seq>,
}

/// Tries until it has an answer.
async fn persist<T>(what: &str, attempt: impl AsyncFn() -> anyhow::Result<T>) -> T {
    loop {
        match attempt().await {
            Ok(answer) => return answer,
            Err(error) => tracing::warn!(%error, "can't read {what}; trying again"),
        }
        tokio::time::sleep(5 * RETRY).await;
    }
}

pub async fn status(client: &Client) -> Value {
    persist("the cluster's status", async || Ok(client.status().await?.parse()?)).await
}

async fn blindness(client: &Client, switch: &str) -> Blindness {
    let status = status(client).await;
    let own =
        |list| status[list].as_array().into_iter().flatten().filter(|it| it["switch"] == switch);
    let held = own("held").filter_map(|it| it["seq"].as_u64()).max().map(Seq);
    let causes = || own("blind_spots").map(|it| &it["cause"]);
    Blindness {
        needs_resync: causes().any(|it| it != "stale" && it != "held"),
        held: held.filter(|_| causes().any(|it| it != "stale")),
    }
}

pub async fn fetch(
    client: &Client,
    (switch, known): (&str, Arc<Network>),
    Reading { after, is_retry, asks_if_blind }: Reading,
    wants_network: bool,
) -> Fetched {
    if is_retry {
        tokio::time::sleep(RETRY).await;
    }
    let attempt = async || {
        let recorded = client.changes_and_claim(switch, Some(after)).await?;
        let (last_seq, mut from) = (Seq(recorded.last_seq), after);
        let mut lines = recorded.changes.map(|it| it.lines);
        // Of too many, or of some that are no longer retained, the later ones can still be had.
        while lines.is_none() && from.next() < last_seq {
            from = Seq(from.0.midpoint(last_seq.0));
            lines = client.changes(switch, Some(from)).await?.1;
        }
        let parse = |line: &String| json::parse_change(&known, line.as_bytes()).ok();
        let changes = Vec::from_iter(lines.iter().flatten().filter_map(parse));
        let is_whole = from == after && lines.is_some_and(|it| it.len() == changes.len());
        let network = match wants_network || !is_whole {
            true => Some(json::parse_network(client.network().await?.as_bytes())?),
            false => None,
        };
        let blindness = match asks_if_blind {
            true => blindness(client, switch).await,
            false => Blindness::default(),
        };
        Ok(Fetched { network, last_seq, changes, is_whole, claim: recorded.claim, blindness })
    };
    persist("this switch's changes", attempt).await
}

/// The changes up to `last_seq` that were recorded within this long, as far as they can be had.
pub async fn latest_changes(
    client: &Client,
    (switch, known): (&str, Arc<Network>),
    (last_seq, within): (Seq, Duration),
) -> Vec<Change> {
    let until = format!("{}s ago", within.as_secs());
    let request = HistoryRequest { switch: switch.into(), until, limit: 1, ..Default::default() };
    let search = async || {
        match client.lines(async |mut stub: Stub| stub.history(request.clone()).await).await {
            // The log, or what is retained of it, is younger than that.
            Err(Error::Rejected(_)) => Ok(Vec::new()),
            found => Ok(found?),
        }
    };
    let older = persist("this switch's history", search).await;
    let seq_of = |line: &String| line.parse::<Value>().ok()?["seq"].as_u64();
    let after = Seq(older.iter().find_map(seq_of).unwrap_or_default());
    let reading = Reading { after, is_retry: false, asks_if_blind: false };
    let mut changes = fetch(client, (switch, known), reading, false).await.changes;
    changes.retain(|it| it.seq <= last_seq);
    changes
}

/// The switch's groups, and its routes by them.
pub async fn groups(client: &Client, switch: &str, known: &Network) -> Vec<Op> {
    let read = async |within: Vec<Destination>| {
        let (request, mut ops) =
            (TablesRequest { position: None, switch: switch.into(), within }, Vec::new());
        let take = |response: TablesResponse| {
            let lines = response.base.iter().map(|it| json::parse_base_line(known, it.as_bytes()));
            ops.extend(lines.flatten().flat_map(|it| it.ops).filter(|op| {
                matches!(op, Op::SetGroup { .. } | Op::SetRoute { action: Action::Group(_), .. })
            }));
            Ok(())
        };
        client.tables(request, take).await?;
        Ok(ops)
    };
    // Most switches have no group, and the routes are many.
    let one_address = Destination { vrf: "default".into(), prefix: "0.0.0.0/32".into() };
    let attempt = async || match read(vec![one_address.clone()]).await {
        Ok(ops) if !ops.is_empty() => read(Vec::new()).await,
        other => other,
    };
    persist("this switch's groups", attempt).await
}
