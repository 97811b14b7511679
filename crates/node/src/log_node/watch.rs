//! Follows stored verdicts and notices, from the ledger alone.

use hopcheck_cluster::message::{Reply, Watched};
use hopcheck_ledger::{Error, Ledger, Noted, Placed};
use hopcheck_model::{Judgement, Position};

use super::requests::{Serving, Stop};

const PAGE: usize = 4096;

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
    let ledger = &serving.node.ledger;
    let mut progress = ledger.progress();
    let from = if from == Position(0) { ledger.oldest().next() } else { from };
    let until = until.unwrap_or(Position(u64::MAX));
    let (log, latest) = (super::restores::ancestry(serving.node), progress.borrow().position);
    serving.send(Reply::Watching { from, log, latest }).await?;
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
    let verdicts: Vec<_> = ledger.verdicts(place.after).take(wanted).collect::<Result<_, _>>()?;
    // Read second, these include every notice that stands before the last of those verdicts.
    let notices = ledger.notices(place.after.max(from), place.notices, PAGE)?;
    let more_notices = notices.len() == PAGE;
    let (mut verdicts, mut notices) = (verdicts.into_iter(), notices.into_iter().peekable());
    let mut replies = Vec::new();
    loop {
        let after = place.after;
        while let Some(Noted { number, notice, .. }) = notices.next_if(|it| it.position <= after) {
            place.notices = number;
            replies.push(Reply::Late(notice));
        }
        let may_miss_a_notice = more_notices && notices.peek().is_none();
        let Some((placed, judgement)) = verdicts.next().filter(|_| !may_miss_a_notice) else {
            return Ok((replies, place));
        };
        place.after = placed.position;
        match replies.last_mut() {
            Some(Reply::Verdicts(lines)) => lines.extend(lines_of(&placed, judgement)),
            _ => replies.push(Reply::Verdicts(lines_of(&placed, judgement).collect())),
        }
    }
}

fn lines_of(placed: &Placed, judgement: Judgement) -> impl Iterator<Item = Watched> {
    let judgement = (judgement != Judgement::default()).then(|| Box::new(judgement));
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
