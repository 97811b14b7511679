//! Follows the verdicts from a position on, across changes of leader and restores.

use futures::stream::BoxStream;
use hopcheck_api::{self as api, WatchRequest, WatchResponse};
use hopcheck_messages::{Ancestry, Reply, Request, Watched};
use hopcheck_model::{Network, Notice, Position, Restored, Resume, Verdict};
use hopcheck_uplink::BEAT;
use tokio::sync::mpsc::Sender;
use tonic::Status;

use crate::questions::{Broken, Questions};

enum Ended {
    Done,
    /// The cursor has been moved into the new log.
    Restored,
}

impl Questions {
    pub fn watch(
        &self,
        mut cursor: WatchRequest,
    ) -> BoxStream<'static, Result<WatchResponse, Status>> {
        let questions = self.clone();
        self.stream(async move |out| {
            loop {
                match questions.follow(&mut cursor, &out).await {
                    Ok(Ended::Done) => return Ok(()),
                    Ok(Ended::Restored) => {}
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
    ) -> Result<Ended, Broken> {
        let known = (!cursor.log.is_empty()).then(|| cursor.log.parse()).transpose();
        let known = known.map_err(Status::invalid_argument)?;
        let (from, until) = (cursor.from.map(Position), cursor.until.map(Position));
        let mut replies = self.open(&Request::Watch { from, until }).await;
        let mut seen_before = cursor.skip;
        while let Some(reply) = replies.next().await? {
            let mut verdicts = match reply {
                Reply::Watching { from: Position(start), log, latest } => {
                    if let Some(fork) = fork(cursor, known.as_ref(), &log, latest) {
                        // A first response has no entry, and leaves the cursor where it was.
                        cursor.from = Some(start);
                        let first =
                            WatchResponse { verdicts: vec![], resume: Some(cursor.clone()) };
                        let verdicts = vec![cross(cursor, fork, known.is_some(), &log)];
                        for response in
                            [first, WatchResponse { verdicts, resume: Some(cursor.clone()) }]
                        {
                            drop(out.send(Ok(response)).await);
                        }
                        return Ok(Ended::Restored);
                    }
                    if let Some(wanted) = cursor.from.filter(|&it| it > 0 && it < start) {
                        let problem = format!(
                            "position {wanted} is no longer retained; the oldest that is, is {start}"
                        );
                        return Err(Status::out_of_range(problem).into());
                    }
                    (cursor.from, cursor.log) = (Some(start), log.to_string());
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
            drop(out.send(Ok(WatchResponse { verdicts, resume: Some(cursor.clone()) })).await);
        }
        Ok(Ended::Done)
    }
}

/// The last position that `log` shares with the one that the cursor is of, if that is another. One
/// that names no log, and is ahead of this one, is probably from before the last restore.
fn fork(
    cursor: &WatchRequest,
    known: Option<&Ancestry>,
    log: &Ancestry,
    latest: Position,
) -> Option<Position> {
    let from = cursor.from.filter(|it| *it > 0)?;
    let last = log.restores.last().filter(|_| from > latest.next().0);
    known.map_or(last.map(|it| it.kept_through), |known| known.fork(log))
}

/// Moves the cursor into `log`, and returns the notice that says so. It goes back only if it is
/// sure to be of another log.
fn cross(cursor: &mut WatchRequest, fork: Position, is_sure: bool, log: &Ancestry) -> api::Verdict {
    let from = cursor.from.unwrap_or_default();
    let seen = Position(from.saturating_sub(u64::from(cursor.skip == 0)));
    let void_through = Some(seen).filter(|seen| is_sure && *seen > fork);
    if void_through.is_some() {
        (cursor.from, cursor.skip) = (Some(fork.next().0), 0);
    }
    cursor.log = log.to_string();
    let from = Position(cursor.from.unwrap_or_default());
    let resume = Resume { from, skip: cursor.skip, log: cursor.log.clone() };
    let restored = Some(Box::new(Restored { void_through, resume }));
    api::Verdict::encode_notice(&Notice { position: fork, restored, ..Notice::default() })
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
