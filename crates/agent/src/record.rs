//! Reads what the cluster has recorded of the switch.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hopcheck_api::{AgentClaim, Destination, HistoryRequest, TablesRequest, TablesResponse};
use hopcheck_client::{Client, ClusterClock, Error, Stub};
use hopcheck_model::json::{self, Malformed};
use hopcheck_model::{Change, Network, Seq, Tables};
use serde_json::Value;

use crate::RETRY;
use crate::reporter::DueReading;

pub struct Fetched {
    /// As it is now, if it was asked for.
    pub network: Option<Network>,
    pub last_seq: Seq,
    /// The last of the changes that were asked for, and whether those are all.
    pub changes: Vec<Change>,
    pub is_whole: bool,
    /// The last among all that were asked for.
    pub claim: Option<AgentClaim>,
    /// The switch's changes whose senders have waited for them and still have time, in order.
    pub awaited: Vec<Seq>,
    /// Its pending inverses, in order.
    pub rollbacks: Vec<Seq>,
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

async fn status(client: &Client) -> Value {
    persist("the cluster's status", async || Ok(client.status().await?.parse()?)).await
}

/// For a stale switch, when its tables were last known, as far back as the past is judged again.
pub async fn unseen_since_us(client: &Client, switch: &str, clock: &ClusterClock) -> Option<i64> {
    let asked_us = clock.time_us(Instant::now());
    let status = status(client).await;
    last_known_us(&status, switch, [asked_us, clock.time_us(Instant::now())])
}

/// The status is of some time between these two. A result that is too late would vouch for tables that were gone.
fn last_known_us(status: &Value, switch: &str, [asked_us, now_us]: [i64; 2]) -> Option<i64> {
    let own = |list| status[list].as_array()?.iter().find(|it| it["switch"] == switch);
    // The report has to arrive within the window too.
    let earliest_us = now_us - status["rewind_us"].as_i64()? / 20 * 19;
    let Some(behind_us) = own("stale")?["behind_us"].as_i64() else { return Some(earliest_us) };
    let spot = own("blind_spots").filter(|it| it["cause"] == "stale");
    let known_us = spot.and_then(|it| it["since_us"].as_i64()).unwrap_or(asked_us - behind_us);
    Some(earliest_us.max(known_us + 1))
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

/// As [`fetch`], and the name of the log that was read. `lineage` is that of the log that the pending values
/// are from. It is looked at only if there are any, or the reading may bring some.
pub async fn fetch_and_lineage(
    client: &Client,
    (switch, known): (&str, Arc<Network>),
    (reading, wants_network): (DueReading, bool),
    (mut lineage, has_pending): (String, bool),
) -> (Fetched, String) {
    loop {
        let fetched = fetch(client, (switch, known.clone()), reading, wants_network).await;
        if !has_pending && fetched.changes.is_empty() {
            return (fetched, lineage);
        }
        let now = persist("the log's lineage", async || Ok(client.lineage().await?)).await;
        // Otherwise the reading may be of either.
        if std::mem::replace(&mut lineage, now) == lineage {
            return (fetched, lineage);
        }
    }
}

async fn fetch(
    client: &Client,
    (switch, known): (&str, Arc<Network>),
    DueReading { after, is_retry, asks_if_blind }: DueReading,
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
        let [awaited, rollbacks] =
            [recorded.awaited, recorded.rollbacks].map(|it| it.into_iter().map(Seq).collect());
        let claim = recorded.claim;
        Ok(Fetched { network, last_seq, changes, is_whole, claim, awaited, rollbacks, blindness })
    };
    persist("this switch's changes", attempt).await
}

/// The switch's changes up to `last_seq` that were recorded within this long, or since one whose sender
/// still has time to install it, as far as they can be had.
pub async fn latest_changes(
    client: &Client,
    (switch, known): (&str, Arc<Network>),
    last_seq: Seq,
    within: Duration,
) -> Vec<Change> {
    let search = async || {
        let then = format!("{}s ago", within.as_secs()).parse()?;
        let position =
            unless_rejected(client.locate(Some(then)).await)?.flatten().unwrap_or_default();
        let until = position.to_string();
        let request =
            HistoryRequest { switch: switch.into(), until, limit: 1, ..Default::default() };
        let older = client.lines(async |mut stub: Stub| stub.history(request.clone()).await).await;
        Ok(unless_rejected(older)?.unwrap_or_default())
    };
    let older = persist("this switch's history", search).await;
    let seq_of = |line: &String| line.parse::<Value>().ok()?["seq"].as_u64();
    let after = Seq(older.iter().find_map(seq_of).unwrap_or_default());
    let read = |after| {
        let reading = DueReading { after, is_retry: false, asks_if_blind: false };
        fetch(client, (switch, known.clone()), reading, false)
    };
    let Fetched { changes: mut latest, awaited, .. } = read(after).await;
    if let Some(first) = awaited.first().filter(|&&it| it <= after) {
        latest = read(Seq(first.0 - 1)).await.changes;
    }
    latest.retain(|it| it.seq <= last_seq);
    latest
}

/// A question about the past is rejected if the log, or what is retained of it, is younger than that.
fn unless_rejected<T>(answer: Result<T, Error>) -> Result<Option<T>, Error> {
    match answer {
        Err(Error::Rejected(_)) => Ok(None),
        other => other.map(Some),
    }
}

/// A switch's recorded tables but for its routes, which are many.
#[derive(Default)]
pub struct Routeless {
    tables: Tables,
    /// The fault of a line that was left out. It is of a later release, or names a newer VRF.
    unread: Option<Malformed>,
}

impl Routeless {
    fn take(&mut self, known: &Network, line: &str) {
        match json::parse_base_line(known, line.as_bytes()) {
            Ok(change) => change.ops.iter().for_each(|op| self.tables.apply(op)),
            Err(fault) => self.unread = Some(fault),
        }
    }

    /// For a proposal, which deletes only the rules that it knows of.
    pub fn whole(self) -> anyhow::Result<Tables> {
        let Some(fault) = self.unread else { return Ok(self.tables) };
        anyhow::bail!(
            "can't read this switch's recorded tables ({fault}); try again, and upgrade this \
             command if it is older than the cluster"
        )
    }

    /// For an agent, whose resync replaces them all.
    pub fn readable(self) -> Tables {
        self.tables
    }
}

pub async fn routeless_tables(client: &Client, switch: &str, known: &Network) -> Routeless {
    let attempt = async || {
        let within = vec![Destination { vrf: "".into(), prefix: "0.0.0.0/32".into() }];
        let request = TablesRequest { switch: switch.into(), within, ..TablesRequest::default() };
        let mut tables = Routeless::default();
        let take = |response: TablesResponse| {
            // An answer that begins again says its position again.
            if response.position.is_some() {
                tables = Routeless::default();
            }
            response.base.iter().for_each(|line| tables.take(known, line));
            Ok(())
        };
        client.tables(request, take).await?;
        Ok(tables)
    };
    persist("this switch's tables", attempt).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_is_proposed_on_tables_with_a_line_of_a_later_release() {
        let network = br#"{"switches": [{"name": "a"}], "links": []}"#;
        let network = json::parse_network(network).unwrap();
        let mut recorded = Routeless::default();
        let line = r#"{"switch": "a", "ops": [{"op": "set_premise", "novel": true}]}"#;
        recorded.take(&network, line);
        let refusal = recorded.whole().unwrap_err().to_string();
        assert!(refusal.contains("novel") && refusal.contains("upgrade"), "{refusal}");
    }

    #[test]
    fn a_slow_status_does_not_shorten_the_time_that_no_agent_saw() {
        // It was made at 1,000, and its answer took until 1,500.
        let known = |behind_us: Option<i64>, cause| {
            let status = serde_json::json!({
                "rewind_us": 1000,
                "stale": [{"switch": "a", "behind_us": behind_us}],
                "blind_spots": [{"switch": "a", "cause": cause, "since_us": 1000 - behind_us.unwrap_or(0)}],
            });
            assert_eq!(last_known_us(&status, "b", [990, 1500]), None);
            last_known_us(&status, "a", [990, 1500]).unwrap()
        };
        assert_eq!([known(Some(200), "stale"), known(Some(200), "refused")], [801, 791]);
        assert_eq!([known(Some(900), "stale"), known(None, "stale")], [550, 550]);
    }
}
