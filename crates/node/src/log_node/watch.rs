//! Follows stored verdicts and notices, from the ledger alone. Also answers a call that has placed a step.

use std::sync::Arc;

use hopcheck_cluster::message::{Reply, Watched, bulk};
use hopcheck_ledger::{Error, Ledger, Noted, Placed};
use hopcheck_model::{Judgement, Position};

use super::requests::{Serving, Stop};

const PAGE: usize = 4096;
/// A page also ends with the step that takes it past this.
const PAGE_BYTES: usize = 1 << 20;

/// How far a watch has got.
#[derive(Clone, Copy)]
struct Place {
    /// Verdicts through here have been sent.
    after: Position,
    /// Notices through this number have been sent or passed over.
    notices: u64,
}

pub async fn serve(
    serving: &mut Serving<'_>,
    from: Position,
    until: Option<Position>,
) -> Result<(), Stop> {
    follow(serving, (from, 0), until).await
}

/// Sends one step's verdict as soon as it has one.
pub async fn serve_step(serving: &mut Serving<'_>, position: Position) -> Result<(), Stop> {
    serving.leadership.until(move |it| it.has_stored_verdict(position).then_some(())).await?;
    let read = move |ledger: &Ledger| {
        let placed = ledger.steps(Position(position.0 - 1)).next().ok_or(Error::Interrupted)??;
        let judgement = ledger.verdict(position)?.ok_or(Error::Interrupted)?;
        Ok(lines_of(&placed, judgement).collect())
    };
    let lines = serving.read(read).await?;
    serving.send(Reply::Verdicts(lines)).await
}

/// Starts with whatever comes next, which may be a notice that stands at `latest`.
pub async fn serve_after(
    serving: &mut Serving<'_>,
    latest: Position,
    until: Option<Position>,
) -> Result<(), Stop> {
    let start = move |ledger: &Ledger| {
        if latest <= ledger.oldest() || until.is_some_and(|until| until <= latest) {
            return Ok((latest.next(), 0));
        }
        let placed = ledger.steps(Position(latest.0 - 1)).next().ok_or(Error::Interrupted)??;
        let lines = |placed: &Placed| placed.step.changes.len().max(1);
        let mut skip = lines(&placed);
        for notice in ledger.notices_at(latest)? {
            skip += match notice.settled.is_empty() {
                true => 1,
                false => ledger.steps_at(&notice.settled)?.iter().map(lines).sum(),
            };
        }
        Ok((latest, skip as u64))
    };
    let start = serving.read(start).await?;
    follow(serving, start, until).await
}

async fn follow(
    serving: &mut Serving<'_>,
    (from, skip): (Position, u64),
    until: Option<Position>,
) -> Result<(), Stop> {
    let (ledger, _place) = (&serving.node.ledger, serving.node.room.for_watch()?);
    let mut progress = ledger.progress();
    let from = if from == Position(0) { ledger.oldest().next() } else { from };
    let until = until.unwrap_or(Position(u64::MAX));
    let (log, latest) = (super::restores::ancestry(serving.node), progress.borrow().position);
    let start = from.max(ledger.oldest().next());
    let retained = ledger.oldest()..=latest;
    serving.send(Reply::Watching { from: start, skip, log, retained }).await?;
    let mut place = Place { after: Position(from.0 - 1), notices: 0 };
    let mut named = None;
    if from > until {
        return Ok(());
    }
    loop {
        progress.mark_unchanged();
        let (replies, reached) = serving.read(move |it| page(it, place, from, until)).await?;
        place = reached;
        // Read after the page, it names every switch in it.
        let setup = serving.node.ledger.head().setup.ok_or(Error::NoNetwork)?;
        if named.replace(setup.since) != Some(setup.since) && setup.since > Position(0) {
            serving.send(Reply::Network(setup.network)).await?;
        }
        if replies.is_empty() {
            if place.after >= until {
                return Ok(());
            }
            progress.changed().await.map_err(|_| Stop::Retry)?;
        }
        replies.iter().for_each(|reply| serving.sender.feed(reply));
        serving.sender.flush().await?;
    }
}

/// The next verdicts, with each notice after the verdict at its position.
fn page(
    ledger: &Ledger,
    mut place: Place,
    from: Position,
    until: Position,
) -> Result<(Vec<Reply>, Place), Error> {
    let wanted = (until.0 - place.after.0).min(PAGE as u64) as usize;
    let (mut verdicts, mut bytes) = (Vec::new(), 0);
    for verdict in ledger.first_verdicts(place.after).take(wanted) {
        let (placed, judgement) = verdict?;
        bytes += bytes_of(&placed, &judgement);
        verdicts.push((placed.position, Vec::from_iter(lines_of(&placed, judgement))));
        if bytes >= PAGE_BYTES {
            break;
        }
    }
    // Read second, these include every notice that stands before the last of those verdicts.
    let notices = ledger.notices(place.after.max(from), place.notices, PAGE)?;
    let more_notices = notices.len() == PAGE;
    let (mut verdicts, mut notices) = (verdicts.into_iter(), notices.into_iter().peekable());
    let (mut replies, mut settled_bytes) = (Vec::new(), 0);
    loop {
        let after = place.after;
        while let Some(Noted { number, notice, .. }) = notices.next_if(|it| it.position <= after) {
            place.notices = number;
            if notice.settled.is_empty() {
                replies.push(Reply::Late(notice));
                continue;
            }
            let (mut settled, mut lines) = (ledger.settled_by(&notice)?, Vec::new());
            for placed in ledger.steps_at(&notice.settled)? {
                let judgement = settled.remove(&placed.position).ok_or(Error::Interrupted)?;
                settled_bytes += bytes_of(&placed, &judgement);
                lines.extend(lines_of(&placed, judgement));
            }
            replies.push(Reply::Settled(notice.position, lines));
            if settled_bytes >= PAGE_BYTES {
                return Ok((replies, place));
            }
        }
        let may_miss_a_notice = more_notices && notices.peek().is_none();
        let Some((position, step)) = verdicts.next().filter(|_| !may_miss_a_notice) else {
            return Ok((replies, place));
        };
        place.after = position;
        match replies.last_mut() {
            Some(Reply::Verdicts(lines)) => lines.extend(step),
            _ => replies.push(Reply::Verdicts(step)),
        }
    }
}

fn bytes_of(placed: &Placed, judgement: &Judgement) -> usize {
    let metas =
        placed.step.changes.iter().map(|it| it.meta.as_ref().map_or(0, |it| it.json().len()));
    metas.map(|meta| size_of::<Watched>() + meta).sum::<usize>()
        + bulk(judgement.violations.iter().chain(&judgement.suspected))
}

fn lines_of(placed: &Placed, judgement: Judgement) -> impl Iterator<Item = Watched> {
    let judgement = (judgement != Judgement::default()).then(|| Arc::new(judgement));
    let changes = &placed.step.changes;
    (0..changes.len().max(1)).map(move |index| Watched {
        position: placed.position,
        change: changes.get(index).map(|change| (change.switch, change.seq)),
        meta: changes.get(index).and_then(|change| change.meta.clone()),
        judgement: judgement.clone(),
        unchecked: placed.stamp.is_some_and(|stamp| stamp.unchecked),
        sets_intents: placed.step.intents.is_some(),
    })
}
