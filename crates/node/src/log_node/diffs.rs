//! Answers diffs. Replicas do the work, on snapshots that they take back to the earlier cut.
//!
//! Where they can't, as across an edit of the network or while a shard is down, this node loads the tables from
//! its ledger. Either way the work ends when the asker goes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use hopcheck_cluster::message::{Destination, Question, Response};
use hopcheck_cluster::{DiffSteps, Held, Leader, Proposed, Responses, reads};
use hopcheck_engine::Diff;
use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{KeyRange, Network, Position, Scope, Step, Targets, json};

use super::inquiries::{line, unmodelled, work, work_long};
use super::past::{fill_seqs, joined, network_at, raise_seqs, scope_of, with_unmodelled};
use super::requests::{Serving, Stop};

const INCOMPLETE: &str = r#"{"incomplete":true}"#;
/// This node goes through the tables in this many parts, if they are large.
const PARTS: usize = 16;
const RULES_IN_ONE_PART: u64 = 2_000_000;

/// What is asked, but for the cuts.
struct Subject {
    /// It comes after the later cut, and leaves this network.
    proposed: Step,
    network: Network,
    within: Scope,
}

/// A diff, its cuts, and whether neither of those can have an unmodelled rule.
type Found = (Diff, (Position, Position), bool);

struct Unwanted(Arc<AtomicBool>);

impl Drop for Unwanted {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

/// With no `to` it goes to the latest cut, and with no `from` it is of the proposed changes alone.
pub async fn serve(
    serving: &Serving<'_>,
    (from, to): (Option<Position>, Option<Position>),
    proposed: Vec<(u64, Bytes)>,
    within: Vec<Destination>,
) -> Result<Vec<String>, Stop> {
    let latest = serving.node.ledger.head().position;
    let cuts = (from.or(to).unwrap_or(latest), to.unwrap_or(latest));
    if let (from, to) = cuts
        && from > to
    {
        return Err(format!("position {from} comes after {to}; give the earlier one first").into());
    }
    let subject = work(serving, move |ledger| {
        let (proposed, network) =
            json::parse_step(&*network_at(ledger, cuts.1)?, &proposed, json::parse_proposal)?;
        // It fails here if that cut isn't retained.
        ledger.cut(cuts.0)?;
        Ok(Arc::new(Subject {
            within: scope_of(&network, &within)?,
            proposed,
            network: Network::clone(&network),
        }))
    });
    let subject = subject.await?;
    let by_replicas = by_replicas(serving, (from, to), latest, subject.clone());
    let found = match serving.unless_shards_fail(by_replicas).await?.flatten() {
        Some(found) => found,
        None => {
            let (unwanted, subject) = (Unwanted(Arc::default()), subject.clone());
            let flag = unwanted.0.clone();
            (
                work_long(serving, move |it| subject.load_and_diff(it, cuts, flag)).await?,
                cuts,
                false,
            )
        }
    };
    work(serving, move |it| Ok(subject.lines(it, found)?)).await
}

/// `None` if they can't. The subject was read on the network of `to`, or else of `latest`.
async fn by_replicas(
    serving: &Serving<'_>,
    (from, to): (Option<Position>, Option<Position>),
    latest: Position,
    subject: Arc<Subject>,
) -> Result<Option<Found>, Stop> {
    enum Progress {
        Held(Held),
        Done(Responses),
    }
    let (asked, mut known) = (serving.put(Question::Diff).await?, None);
    let id = asked.id();
    let progress = move |it: &mut Leader| {
        it.take_responses(id).map(Progress::Done).or_else(|| it.take_held(id).map(Progress::Held))
    };
    let parts = loop {
        let held = match serving.leadership.until(progress).await? {
            Progress::Held(held) => held,
            Progress::Done(responses) => break responses.parts,
        };
        let (at, subject) = (held.position, subject.clone());
        let cuts = (from.or(to).unwrap_or(at), to.unwrap_or(at));
        let mut progress = serving.node.ledger.progress();
        progress.wait_for(|it| it.position >= at).await.map(drop).map_err(|_| Stop::Retry)?;
        let is_edited = serving.node.ledger.head().setup.is_none_or(|it| it.since > latest);
        if is_edited || cuts.0 > cuts.1 || cuts.1 > at {
            return Ok(None);
        }
        let read = serving.read(move |ledger| {
            let (Subject { proposed, within, .. }, all) = (&*subject, [cuts.0, cuts.1, at]);
            let steps = DiffSteps::read(ledger, all, proposed, (within, held.classes))?;
            Ok(steps.map(|steps| {
                let parts = Vec::from_iter(held.ranges.iter().map(|&it| steps.encode_for(it)));
                (parts, held.are_plain && steps.only_forwards, held)
            }))
        });
        let Some((parts, is_plain, held)) = read.await? else { return Ok(None) };
        known = Some((cuts, is_plain));
        serving.leadership.call(move |it| it.send_diff_steps(&held, parts)).await?;
    };
    let mut diff = Diff::default();
    for part in parts {
        match part {
            Response::Diff(Some(own)) => diff.merge(own),
            Response::Diff(None) => return Ok(None),
            Response::Failed(reason) => return Err(reason.into()),
            _ => unreachable!("a diff is answered as one"),
        }
    }
    Ok(known.map(|(cuts, is_plain)| (diff, cuts, is_plain)))
}

impl Subject {
    /// Also the destinations whose routes bear on it.
    fn targets(&self, ledger: &Ledger) -> (Targets, Scope) {
        let mut targets = ledger.head().targets;
        targets.note(self.proposed.ops().map(|(_, op)| op));
        let mirrored = targets.scope(self.network.vrf_slots());
        (targets, self.within.ranges().iter().chain(mirrored.ranges()).copied().collect())
    }

    fn load_and_diff(
        &self,
        ledger: &Ledger,
        (from, to): (Position, Position),
        is_unwanted: Arc<AtomicBool>,
    ) -> Result<Diff, Stop> {
        let (targets, held) = self.targets(ledger);
        let mut step = joined(ledger, (from, to), &self.proposed, &held)?;
        step.entangled = targets.is_written_by(&step);
        let touched = reads::touched(ledger, from, [&step].into_iter())?.remove(0);
        let scope: Scope = touched.ranges().iter().flat_map(|&it| self.within.within(it)).collect();
        let buckets = ledger.histogram(&scope, from, PARTS)?;
        let is_large = buckets.iter().map(|it| it.rules).sum::<u64>() > RULES_IN_ONE_PART;
        let ranges = KeyRange::cut_at(buckets.iter().map(|it| it.first).filter(|_| is_large));
        let mut parts: Vec<Scope> = ranges.iter().map(|&it| scope.within(it).collect()).collect();
        let diffs = reads::side_by_side(&mut parts, 2, |part| {
            let mut diff = Diff::new(0, is_unwanted.clone());
            let engine = (!is_unwanted.load(Relaxed))
                .then(|| reads::engine_at(ledger, from, part, &targets, |_| true));
            engine.ok_or(Error::Interrupted)??.diff(&step, part, &mut diff);
            Ok(diff)
        });
        let mut diff = Diff::default();
        diffs?.into_iter().for_each(|own| diff.merge(own));
        Ok(diff)
    }

    fn lines(
        &self,
        ledger: &Ledger,
        (diff, (from, to), is_plain): Found,
    ) -> Result<Vec<String>, Error> {
        let mut cuts = [ledger.cut(from)?, ledger.cut(to)?];
        raise_seqs(&mut cuts[1], &self.proposed);
        let gap = (!diff.is_complete()).then(|| INCOMPLETE.to_owned());
        let lines = diff.into_shifts().into_iter().map(|mut shift| {
            fill_seqs(shift.before.as_mut_slice(), &self.network, &cuts[0]);
            fill_seqs(shift.after.as_mut_slice(), &self.network, &cuts[1]);
            line(&shift)
        });
        let mut lines = Vec::from_iter(lines.chain(gap));
        if !is_plain {
            let (held, none) = (self.targets(ledger).1, Step::default());
            let mut switches = with_unmodelled(&Proposed::new(ledger, to, &self.proposed), &held)?;
            switches.extend(with_unmodelled(&Proposed::new(ledger, from, &none), &held)?);
            lines.extend(unmodelled(switches.len()));
        }
        Ok(lines)
    }
}
