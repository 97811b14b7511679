//! Relays a base from a gateway to the leader.

use hopcheck_cluster::message::{Load, Reply};
use hopcheck_ledger::{Base, Entry};
use hopcheck_net::LinkReceiver;

use super::office::Office;
use super::requests::{Serving, Stop};

/// Enough to keep the log's disks busy, and few enough not to hold up its heartbeats.
const CHUNKS_UNDER_WAY: usize = 4;

pub async fn serve(
    serving: &mut Serving<'_>,
    link: &mut LinkReceiver,
    id: u64,
) -> Result<(), Stop> {
    let office = serving.office;
    office.call(move |leader| leader.begin_load(id)).await??;
    let mut told = tell_durable(serving, id, 0).await?;
    while told != (Base::Done { load: id }) {
        // With nothing more to read, the sender may be waiting to hear of what it has sent.
        let message = tokio::select! {
            biased;
            message = link.recv() => message?,
            base = office.until(move |it| it.base_within(usize::MAX).filter(|it| *it != told)) => {
                told = tell(serving, id, base?).await?;
                continue;
            }
        };
        match message {
            Load::Chunk { index, rules } => {
                let rules = Entry::of_encoded_rules(&rules);
                // An entry that can't be applied would stop every log node, again and again.
                let entry = rules.clone();
                if !matches!(
                    serving.read(move |_| Entry::decode(&entry)).await?,
                    Entry::BaseRules(_)
                ) {
                    return Err(format!("chunk {index} of the load holds no rules").into());
                }
                office.call(move |leader| leader.load_chunk(id, index, rules)).await??;
                told = tell_durable(serving, id, CHUNKS_UNDER_WAY).await?;
            }
            Load::Finish { chunks } => {
                office.call(move |leader| leader.finish_load(id, chunks)).await??;
                break;
            }
            Load::Abort => {
                office.call(move |leader| leader.abort_load(id)).await?;
                office.until(|leader| leader.base_within(0)).await?;
                return Ok(());
            }
        }
    }
    await_replicas(office, id).await
}

async fn await_replicas(office: &Office, id: u64) -> Result<(), Stop> {
    let ended =
        office.until(move |leader| Some(leader.has_loaded(id)).filter(|it| *it != Ok(false)));
    ended.await??;
    Ok(())
}

async fn tell_durable(serving: &mut Serving<'_>, id: u64, under_way: usize) -> Result<Base, Stop> {
    let base = serving.office.until(move |leader| leader.base_within(under_way)).await?;
    tell(serving, id, base).await
}

async fn tell(serving: &mut Serving<'_>, id: u64, base: Base) -> Result<Base, Stop> {
    if let Base::Loading { load, chunks } = base
        && load == id
    {
        serving.send(Reply::Loaded { chunks }).await?;
    }
    Ok(base)
}
