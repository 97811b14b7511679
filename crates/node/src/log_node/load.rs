//! Relays a base from a gateway to the leader.

use hopcheck_cluster::Chunk;
use hopcheck_cluster::message::{Load, Reply};
use hopcheck_ledger::Entry;
use hopcheck_net::LinkReceiver;

use super::leadership::Leadership;
use super::requests::{Serving, Stop};

/// Enough to keep the log's disks busy, and few enough not to hold up its heartbeats.
const CHUNKS_UNDER_WAY: usize = 4;

pub async fn serve(
    serving: &mut Serving<'_>,
    link: &mut LinkReceiver,
    id: u64,
) -> Result<(), Stop> {
    let leadership = serving.leadership;
    // Only chunks that have come on this link are confirmed, since an id may have been used for others.
    let (mut taken, mut told) = (0, 0);
    let seen = leadership.call(|leader| leader.base_to_replace()).await?;
    serving.send(Reply::Loaded { chunks: told }).await?;
    loop {
        let news = move |it: &mut hopcheck_cluster::Leader| {
            Some(it.chunks_committed(id).map(|all| all.min(taken))).filter(|it| *it != Ok(told))
        };
        // With nothing more to read, the sender may be waiting to hear of what it has sent.
        let message: Load = tokio::select! {
            biased;
            message = link.recv() => message?,
            chunks = leadership.until(news), if told < taken => {
                told = chunks??;
                serving.send(Reply::Loaded { chunks: told }).await?;
                continue;
            }
        };
        if let Load::Chunk { index: 0, .. }
        | Load::Finish { chunks: 0 }
        | Load::Abort { chunks: 0 } = message
        {
            leadership.call(move |leader| leader.begin_load_over(id, seen)).await??;
        }
        match message {
            Load::Chunk { index, rules, is_whole } => {
                let rules = Entry::of_encoded_rules(&rules);
                // An entry that can't be applied would stop every log node, again and again.
                let entry = rules.clone();
                let check = move |_: &_| Ok((Entry::decode(&entry)?, Chunk::new(&entry, is_whole)));
                let (Entry::BaseRules(_), chunk) = serving.read(check).await? else {
                    return Err(format!("chunk {index} of the load holds no rules").into());
                };
                leadership
                    .call(move |leader| leader.load_chunk(id, index, (rules, chunk)))
                    .await??;
                taken = taken.max(index + 1);
                let with_room = move |it: &mut hopcheck_cluster::Leader| {
                    it.base_within(CHUNKS_UNDER_WAY).map(|_| it.chunks_committed(id))
                };
                told = leadership.until(with_room).await??.min(taken);
                serving.send(Reply::Loaded { chunks: told }).await?;
            }
            Load::Finish { chunks } => {
                let finished =
                    leadership.call(move |leader| leader.finish_load(id, chunks)).await?;
                if let Err(why) = finished {
                    // The sender has yet to hear of its last chunks' malformed lines.
                    leadership.until(|leader| leader.base_within(0)).await?;
                    let chunks =
                        leadership.call(move |leader| leader.chunks_committed(id)).await??;
                    serving.send(Reply::Loaded { chunks: chunks.min(taken) }).await?;
                    return Err(why.into());
                }
                return await_replicas(leadership, id).await;
            }
            Load::Abort { .. } => {
                leadership.call(move |leader| leader.abort_load(id)).await?;
                leadership.until(|leader| leader.base_within(0)).await?;
                return Ok(());
            }
        }
    }
}

async fn await_replicas(leadership: &Leadership, id: u64) -> Result<(), Stop> {
    let ended =
        leadership.until(move |leader| Some(leader.has_loaded(id)).filter(|it| *it != Ok(false)));
    ended.await??;
    Ok(())
}
