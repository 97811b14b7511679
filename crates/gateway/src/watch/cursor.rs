//! Follows the verdicts from a position on, across changes of leader and restores.

use std::ops::RangeInclusive;

use futures::stream::BoxStream;
use hopcheck_api::{self as api, BATCH_BYTES, WatchRequest, WatchResponse};
use hopcheck_messages::{Ancestry, Reply, Request, Restore, Watched};
use hopcheck_model::{Network, Notice, Position, Restored, Resume, Verdict};
use hopcheck_uplink::BEAT;
use prost::Message;
use tokio::sync::mpsc::Sender;
use tonic::Status;

use crate::questions::{Broken, Questions};

enum Ended {
    Done,
    /// The cursor has been moved into the new log.
    Restored,
}

impl Questions {
    pub(super) fn watch_on_own_link(
        &self,
        mut cursor: WatchRequest,
    ) -> BoxStream<'static, Result<WatchResponse, Status>> {
        let questions = self.clone();
        self.stream(async move |out| {
            if let (true, Some(from)) = (std::mem::take(&mut cursor.after), cursor.from) {
                questions.start_after(Position(from), &mut cursor).await;
            }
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
            let (verdicts, stands_at, notice) = match reply {
                Reply::Watching { from: Position(start), skip, log, retained } => {
                    if let Some(fork) = fork(cursor, known.as_ref(), &log, retained) {
                        // A first response has no entry, and leaves the cursor where it was.
                        send(out, Vec::new(), cursor).await;
                        let notice = self.cross(cursor, fork, known.is_some(), &log).await;
                        send(out, vec![notice], cursor).await;
                        return Ok(Ended::Restored);
                    }
                    if let Some(wanted) = cursor.from.filter(|&it| it > 0 && it < start) {
                        let problem = format!(
                            "position {wanted} is no longer retained; the oldest that is, is {start}"
                        );
                        return Err(Status::out_of_range(problem).into());
                    }
                    if cursor.from.is_none() {
                        (cursor.skip, seen_before) = (skip, skip);
                    }
                    (cursor.from, cursor.log) = (Some(start), log.to_string());
                    send(out, Vec::new(), cursor).await;
                    continue;
                }
                Reply::Verdicts(all) => (all, None, None),
                Reply::Settled(stands_at, all) => (all, Some(stands_at), None),
                Reply::Late(notice) => (Vec::new(), None, Some(notice)),
                _ => continue,
            };
            let mut is_new = |cursor: &mut WatchRequest, Position(position)| {
                if Some(position) != cursor.from {
                    (cursor.from, cursor.skip, seen_before) = (Some(position), 0, 0);
                }
                let is_new = seen_before == 0;
                seen_before = seen_before.saturating_sub(1);
                cursor.skip += u64::from(is_new);
                is_new
            };
            let (mut entries, mut bytes) = (Vec::new(), 0);
            for verdict in verdicts {
                if is_new(cursor, stands_at.unwrap_or(verdict.position)) {
                    entries.push(encode(verdict, stands_at, &replies.network));
                    bytes += entries.last().map_or(0, Message::encoded_len);
                }
                if bytes >= BATCH_BYTES {
                    bytes = 0;
                    send(out, std::mem::take(&mut entries), cursor).await;
                }
            }
            let notice = notice.filter(|it| is_new(cursor, it.position));
            entries.extend(notice.as_ref().map(api::Verdict::encode_notice));
            if !entries.is_empty() {
                send(out, entries, cursor).await;
            }
        }
        Ok(Ended::Done)
    }

    /// Puts the cursor between the verdicts at a position and the notices that stand there.
    async fn start_after(&self, position: Position, cursor: &mut WatchRequest) {
        let lines = |reply| if let Reply::Verdicts(all) = reply { all.len() as u64 } else { 0 };
        let request = Request::Watch { from: Some(position), until: Some(position) };
        let count = self.ask(request, move |_, all| all.into_iter().map(lines).sum());
        // There is no step at 0, and the one at the oldest cut isn't retained.
        cursor.skip = count.await.unwrap_or(0);
        cursor.from = Some(position.0.saturating_add(u64::from(cursor.skip == 0)));
    }

    /// Moves the cursor into `log`, and returns the notice that says so. It goes back only if it is
    /// sure to be of another log. The logs share the verdicts at the fork, but not the notices there.
    async fn cross(
        &self,
        cursor: &mut WatchRequest,
        fork: Position,
        is_sure: bool,
        log: &Ancestry,
    ) -> api::Verdict {
        let (from, skip) = (cursor.from.unwrap_or_default(), cursor.skip);
        let void_through = Some(last_seen(cursor)).filter(|seen| is_sure && *seen > fork);
        if void_through.is_some() || is_sure && from == fork.0 {
            self.start_after(fork, cursor).await;
            if from == fork.0 {
                (cursor.from, cursor.skip) = (Some(from), cursor.skip.min(skip));
            }
        }
        cursor.log = log.to_string();
        let from = Position(cursor.from.unwrap_or_default());
        let resume = Resume { from, skip: cursor.skip, log: cursor.log.clone() };
        let restored = Some(Box::new(Restored { void_through, resume }));
        api::Verdict::encode_notice(&Notice { position: fork, restored, ..Notice::default() })
    }
}

async fn send(
    out: &Sender<Result<WatchResponse, Status>>,
    verdicts: Vec<api::Verdict>,
    cursor: &WatchRequest,
) {
    // If the reader has gone, this task is about to be dropped.
    drop(
        out.send(Ok(WatchResponse {
            verdicts,
            resume: Some(cursor.clone()),
            ..Default::default()
        }))
        .await,
    );
}

/// The last position that `log` shares with the one that the cursor is of, if that is another. A
/// cursor that names no log may be of any that gave out the last position which it has seen.
fn fork(
    cursor: &WatchRequest,
    known: Option<&Ancestry>,
    log: &Ancestry,
    retained: RangeInclusive<Position>,
) -> Option<Position> {
    cursor.from.filter(|it| *it > 0)?;
    if let Some(known) = known {
        return known.fork(log);
    }
    let seen = last_seen(cursor);
    let may_have_lost_it = |restore: &&Restore| match restore.lost_through {
        _ if seen <= restore.kept_through => false,
        Some(last) => seen <= last,
        None => restore.kept_through >= *retained.start(),
    };
    let lost_by = log.restores.iter().filter(may_have_lost_it);
    let last = log.restores.last().filter(|_| seen > *retained.end());
    lost_by.chain(last).map(|it| it.kept_through).min()
}

fn last_seen(cursor: &WatchRequest) -> Position {
    Position(cursor.from.unwrap_or_default().saturating_sub(u64::from(cursor.skip == 0)))
}

/// One that settles a verdict `stands_at` a later position than its own.
fn encode(watched: Watched, stands_at: Option<Position>, network: &Network) -> api::Verdict {
    let Watched { position, change, meta, judgement, unchecked, sets_intents } = watched;
    let (switch, seq) = change.map(|(id, seq)| (network.switch_name(id), seq)).unzip();
    match (switch.zip(seq), &meta, &judgement, unchecked) {
        (Some((switch, seq)), None, None, false) if stands_at.is_none() => {
            api::Verdict::safe(0, switch, seq, position)
        }
        _ => {
            let verdict =
                Verdict::of_step(position, judgement.as_deref().cloned().unwrap_or_default());
            let detail = sets_intents.then(|| api::NEW_INTENTS.to_owned()).or(verdict.detail);
            let verdict =
                Verdict { switch: switch.cloned(), seq, meta, unchecked, detail, ..verdict };
            match stands_at {
                Some(stands_at) => api::Verdict::encode_settling(verdict, stands_at),
                None => api::Verdict::encode_verdict(0, &verdict),
            }
        }
    }
}
