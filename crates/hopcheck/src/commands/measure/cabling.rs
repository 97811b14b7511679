//! An incident's edits of the network: as lines, and sent beside a wave.

use super::drive::Answer;
use hopcheck_client::Client;
use hopcheck_model::{Edit, Network};
use hopcheck_workload::Cabling;
use serde_json::{Value, json};
use std::time::{Duration, Instant};
use tokio::time::{sleep_until, timeout};

/// A line for `hopcheck edit` for each.
pub fn lines(network: &Network, cablings: &[Cabling]) -> Vec<Value> {
    let mut network = network.clone();
    let mut spell = |edit: &Edit| {
        network.apply(edit).expect("an incident's edits are valid");
        let name = |switch| network.switch_name(switch);
        match edit {
            Edit::AddSwitch { name, .. } => json!({"op": "add_switch", "switch": name}),
            Edit::AddEdgePort(switch, port) => {
                json!({"op": "add_edge_port", "switch": name(*switch), "port": port})
            }
            Edit::AddLink([(a, near), (b, far)]) => {
                json!({"op": "add_link", "link": [name(*a), near, name(*b), far]})
            }
            _ => unreachable!("an incident only adds switches and cables"),
        }
    };
    cablings
        .iter()
        .map(|it| json!({"edits": it.edits.iter().map(&mut spell).collect::<Vec<_>>()}))
        .collect()
}

/// Sends each when it is due, but not before the last is answered, since they may build on each other.
pub async fn send(
    client: &Client,
    lines: Vec<(u64, Value)>,
    start: Instant,
    patience: Duration,
) -> anyhow::Result<Vec<Answer>> {
    let mut answers = vec![Answer::default(); lines.len()];
    for ((at_us, line), answer) in lines.into_iter().zip(&mut answers) {
        sleep_until((start + Duration::from_micros(at_us)).into()).await;
        let line = hopcheck_api::Change { id: 1, json: line.to_string().into() };
        let Ok(verdict) = timeout(patience, client.edit(vec![line], false, false)).await else {
            break;
        };
        let answered_us = Some(start.elapsed().as_micros() as u64);
        *answer = Answer { answered_us, ..verdict?.into() };
    }
    Ok(answers)
}
