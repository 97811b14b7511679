//! Asks the shards what some failures would do.

use std::sync::Arc;

use hopcheck_cluster::message::{Question, Reply, Response};
use hopcheck_engine::Harms;
use hopcheck_model::Failures;

use super::inquiries::{line, unmodelled, work};
use super::requests::{Serving, Stop};

/// A large network has too many lines for one reply.
const LINES_PER_REPLY: usize = 1000;

pub async fn serve(
    serving: &mut Serving<'_>,
    each: Vec<String>,
    drain: Vec<String>,
) -> Result<(), Stop> {
    serving.must_have_base()?;
    let network = serving.network()?;
    let own = network.clone();
    let failures = work(serving, move |_| Ok(Failures::parse(&own, &each, &drain)?)).await?;
    let (leadership, held) = (serving.leadership, serving.node.ledger.hold_present());
    let turn = leadership.desk.what_ifs.acquire().await;
    let spots = Vec::from_iter(serving.lasting_blind_spots().await?);
    let blind = spots.iter().filter_map(|it| network.switch_id(&it.switch)).collect();
    let asked = serving.put(Question::WhatIf(Arc::new((failures.clone(), blind)))).await?;
    let id = asked.id();
    let responses = leadership.until(move |it| it.take_responses(id)).await?;
    drop(turn);
    let position = responses.position;
    // Failures are known by their numbers, so all must have had the same network.
    let mut progress = serving.node.ledger.progress();
    progress.wait_for(|it| it.position >= position).await.map(drop).map_err(|_| Stop::Retry)?;
    if serving.network()? != network {
        return Err(Stop::Retry);
    }
    let mut lines = work(serving, move |ledger| {
        let mut harms = Harms::default();
        for part in responses.parts {
            match part {
                Response::Harms(own) => harms.merge(own),
                Response::Failed(reason) => return Err(reason.into()),
                _ => unreachable!("a what-if is answered with its harms"),
            }
        }
        let (seqs, mut all) = (ledger.cut(position)?, harms.into_consequences(&network, &failures));
        for witness in all.iter_mut().filter_map(|it| it.witness.as_mut()) {
            super::past::fill_seqs(&mut witness.paths, &network, &seqs);
        }
        let gap = unmodelled(super::past::unmodelled_switches(ledger, position)?);
        Ok(Vec::from_iter(all.iter().map(line).chain(gap)))
    })
    .await?;
    drop(held);
    lines.extend(super::blind::gap(&spots));
    for chunk in lines.chunks(LINES_PER_REPLY) {
        serving.send(Reply::Lines(chunk.to_vec())).await?;
    }
    Ok(())
}
