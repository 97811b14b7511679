//! Follows the verdicts from a position on, across changes of leader.

use futures::stream::BoxStream;
use hopcheck_api::{self as api, WatchRequest, WatchResponse};
use hopcheck_messages::{Reply, Request, Watched};
use hopcheck_model::{Network, Position, Verdict};
use hopcheck_uplink::BEAT;
use tokio::sync::mpsc::Sender;
use tonic::Status;

use crate::questions::{Broken, Questions};

impl Questions {
    pub fn watch(
        &self,
        mut cursor: WatchRequest,
    ) -> BoxStream<'static, Result<WatchResponse, Status>> {
        let questions = self.clone();
        self.stream(async move |out| {
            loop {
                match questions.follow(&mut cursor, &out).await {
                    Ok(()) => return Ok(()),
                    Err(Broken::Final(status)) => return Err(status),
                    Err(Broken::Link(_)) => tokio::time::sleep(BEAT).await,
                }
            }
        })
    }

    /// `cursor` always says how to go on. It counts the entries at its position, since a late
    /// finding may follow the verdict that it shares a position with.
    async fn follow(
        &self,
        cursor: &mut WatchRequest,
        out: &Sender<Result<WatchResponse, Status>>,
    ) -> Result<(), Broken> {
        let (from, until) = (cursor.from.map(Position), cursor.until.map(Position));
        let mut replies = self.open(&Request::Watch { from, until }).await;
        let mut seen_before = cursor.skip;
        while let Some(reply) = replies.next().await? {
            let mut verdicts = match reply {
                Reply::Watching { from: Position(start) } => {
                    if let Some(wanted) = cursor.from.filter(|&it| it > 0 && it < start) {
                        let problem = format!(
                            "position {wanted} is no longer retained; the oldest that is, is {start}"
                        );
                        return Err(Status::out_of_range(problem).into());
                    }
                    cursor.from = Some(start);
                    Vec::new()
                }
                Reply::Verdicts(all) => {
                    all.into_iter().map(|it| encode(it, &replies.network)).collect()
                }
                Reply::Late(finding) => vec![api::Verdict::encode_notice(&finding)],
                _ => continue,
            };
            verdicts.retain(|verdict| {
                if verdict.position != cursor.from {
                    (cursor.from, cursor.skip, seen_before) = (verdict.position, 0, 0);
                }
                let is_new = seen_before == 0;
                seen_before = seen_before.saturating_sub(1);
                cursor.skip += u64::from(is_new);
                is_new
            });
            // If the reader has gone, this task is about to be dropped.
            drop(out.send(Ok(WatchResponse { verdicts, resume: Some(*cursor) })).await);
        }
        Ok(())
    }
}

fn encode(watched: Watched, network: &Network) -> api::Verdict {
    let Watched { position, change, meta, judgement, unchecked, sets_intents } = watched;
    let (switch, seq) = change.map(|(id, seq)| (network.switch_name(id), seq)).unzip();
    match (switch.zip(seq), &meta, &judgement, unchecked) {
        (Some((switch, seq)), None, None, false) => api::Verdict::safe(0, switch, seq, position),
        _ => {
            let verdict = Verdict::of_step(position, judgement.map(|it| *it).unwrap_or_default());
            let detail = sets_intents.then(|| api::NEW_INTENTS.to_owned());
            let verdict =
                Verdict { switch: switch.cloned(), seq, meta, unchecked, detail, ..verdict };
            api::Verdict::encode_verdict(0, &verdict)
        }
    }
}
