//! Judges a step of a replay, and sorts its witnesses into firm and suspected.

use hopcheck_engine::{Doubt, Effort, Engine};
use hopcheck_model::{
    Expect, Judgement, Kind, Match, Network, Position, Reason, Scope, Step, Violation,
};
use hopcheck_order::Stamp;
use hopcheck_order::review::{Found, Review};

use crate::budget::Budget;
use crate::doubts::{Doubts, earlier_times, is_by_stale_switch};
use crate::history::{Past, Record};
use crate::replay::{Order, Replay};
use crate::spans::Extent;
use crate::window::Window;
use crate::{lagging, reach};

/// Does the upcoming step, and says what it causes within the scope, unless that is nothing or no
/// news. `known` is its judgement there, and `record` has that on its own cut, if they are at hand.
/// The `extent` is needed only in time order.
pub(crate) fn judge(
    replay: &mut Replay,
    scope: &Scope,
    (known, record): (Option<&Judgement>, Option<&Record>),
    extent: Extent,
    budget: &mut Budget,
) -> Vec<Found> {
    let (index, order, review) = (replay.next, replay.order, replay.review);
    replay.next += 1;
    let (engine, steps) = replay.engine();
    let own = &steps[index];
    let scope = &reach::within(&own.reach, scope, engine.network());
    let mut judgement = match known {
        Some(known) => {
            engine.apply(&own.step);
            known.clone()
        }
        None => judge_news(engine, own, scope, review),
    };
    let mut open = std::mem::take(&mut judgement.violations);
    open.retain(|witness| !is_told(own, witness, review, engine.network()));
    let mut is_crowded =
        order == Order::Time && is_unprovable(own.position, &judgement, record, review);
    if open.is_empty() {
        let nothing = Found::new(own.position, Judgement::default());
        return Vec::from_iter(is_crowded.then_some(Found { is_crowded, ..nothing }));
    }
    if order == Order::Time {
        // No report can settle what rests on an unmodelled rule.
        (judgement.suspected, judgement.doubt) = (Vec::new(), None);
    }
    let first = open.clone();
    let time_us = if order == Order::Time { own.stamp.at_us } else { own.stamp.as_of_us() };
    let doubts_at = |time_us| Doubts::new(steps, index + 1, Some(own), time_us, order, review);
    let mut times = vec![time_us];
    if order == Order::Positions && looks_back(own.stamp, review) {
        times.extend(earlier_times(&steps[..index], own, &open, engine.network()));
    }
    let effort = if review.searches(own.position) { Effort::Brief } else { Effort::Least };
    let mut weigh = |doubts: &[Doubt], open: &[Violation]| {
        if doubts.is_empty() || open.is_empty() {
            return open.to_vec();
        }
        engine.apply(&own.undo);
        let mut firm = engine.weigh(&own.step, scope, doubts, open, effort);
        firm.retain(|witness| !is_told(own, witness, review, engine.network()));
        firm
    };
    let (mut firm, mut reason, mut found) = (Vec::new(), Reason::Stale, Vec::new());
    if !is_by_stale_switch(own, time_us, review) {
        // The reason goes by the last, which is nearest to the step's own time.
        let mut doubts = Doubts::default();
        for time_us in times {
            doubts = doubts_at(time_us);
            for choice in doubts.choices() {
                let spared = Vec::from_iter(open.iter().filter(|it| doubts.may_spare(it)).cloned());
                firm.extend(weigh(&choice, &spared));
                open.retain(|open| firm.iter().all(|firm| firm.topic() != open.topic()));
            }
        }
        if doubts.has_near() && !open.is_empty() {
            reason = Reason::Clock;
            if order == Order::Time {
                let mut window = Window::new(engine, (steps, index, extent), scope, review, budget);
                open.retain(|witness| match window.outlast(witness) {
                    Ok(lasting) => {
                        firm.push(lasting);
                        false
                    }
                    Err(own) => {
                        reason = if own == Reason::Stale { own } else { reason };
                        true
                    }
                });
                is_crowded |= window.is_crowded;
                found.extend(window.take_unsure());
            } else if !open.iter().all(|it| doubts.may_spare(it))
                || weigh(&doubts.stale, &open).len() < open.len()
            {
                reason = Reason::Stale;
            }
        }
    }
    let doubt = (!open.is_empty()).then_some(reason);
    judgement.merge(Judgement { violations: firm, suspected: open, doubt, ..Judgement::default() });
    let is_stale = review.unknown_in(time_us..time_us + 2 * review.near_us).next().is_some();
    let reason = doubt.unwrap_or(if is_stale { Reason::Stale } else { Reason::Clock });
    settle_expected(&mut judgement, (&own.step, first), (order, reason), engine.network());
    found.push(Found { is_crowded, ..Found::new(own.position, judgement) });
    found
}

/// Does the upcoming step, which is [blurred](crate::lagging), and gives the witnesses that stood all the same.
pub(crate) fn judge_blurred(replay: &mut Replay, scope: &Scope) -> Option<Found> {
    let (index, review) = (replay.next, replay.review);
    replay.next += 1;
    let (engine, steps) = replay.engine();
    let (own, network) = (&steps[index], engine.network().clone());
    let scope = &reach::within(&own.reach, scope, &network);
    // An alarm that is only expected could hide the doubt about the others.
    let is_news =
        |it: &Violation| !is_told(own, it, review, &network) && !expects(&own.step, it, &network);
    let mut open = judge_news(engine, own, scope, review).violations;
    open.retain(is_news);
    if open.is_empty() || is_by_stale_switch(own, own.stamp.at_us, review) {
        return None;
    }
    let doubts = lagging::doubts_about(own, steps, review)?;
    engine.apply(&own.undo);
    let mut violations = engine.weigh(&own.step, scope, &doubts, &open, Effort::Least);
    violations.retain(is_news);
    let judgement = Judgement { violations, unexpected: true, ..Judgement::default() };
    (!judgement.violations.is_empty()).then(|| Found::new(own.position, judgement))
}

/// An unexpected alarm needs a firm witness that the step doesn't expect. If some of its `first` witnesses
/// were unexpected, and all firm ones are expected, those wait with them while a later look may settle that.
pub(crate) fn settle_expected(
    judgement: &mut Judgement,
    (step, mut first): (&Step, Vec<Violation>),
    (order, reason): (Order, Reason),
    network: &Network,
) {
    let is_expected = |witness: &Violation| expects(step, witness, network);
    first.retain(|it| !is_expected(it));
    let firm = &mut judgement.violations;
    if first.is_empty() || firm.is_empty() || !firm.iter().all(is_expected) {
        // Nothing looks again at what a rewind has found too brief.
        judgement.unexpected &= !firm.is_empty() || (order, reason) != (Order::Time, Reason::Clock);
    } else if (order, reason) == (Order::Time, Reason::Clock) {
        judgement.unexpected = false;
    } else {
        first.append(firm);
        let (suspected, doubt) = (first, Some(reason));
        judgement.merge(Judgement { suspected, doubt, unexpected: true, ..Judgement::default() });
    }
}

/// Whether the judgement of a step's past leaves open something that its verdict didn't, or that it is
/// suspected of. No report can settle that.
fn is_unprovable(
    step: Position,
    judgement: &Judgement,
    record: Option<&Record>,
    review: &Review,
) -> bool {
    let verdict = record.and_then(|it| it.alarm.as_deref());
    let is_news = |witness: &Violation| {
        let mut suspected = verdict.into_iter().flat_map(|it| &it.suspected);
        !review.has_told(step, witness) && suspected.all(|it| it.topic() != witness.topic())
    };
    match judgement.doubt {
        Some(Reason::Unmodelled) => {
            record.is_some_and(|it| it.was_safe)
                || review.suspects(step)
                || judgement.suspected.iter().any(is_news)
        }
        doubt => doubt == Some(Reason::TooComplex),
    }
}

/// Whether an alarm about the step stands for this witness too. If the step expects some findings of
/// its topic, the alarm may have been one of those, which says nothing of the others.
pub(crate) fn is_told(own: &Past, witness: &Violation, review: &Review, network: &Network) -> bool {
    review.has_told(own.position, witness)
        && (expected_by(&own.step, witness).next().is_none()
            || expects(&own.step, witness, network))
}

/// The headers for which a step expects findings of the witness's topic.
pub(crate) fn expected_by(step: &Step, witness: &Violation) -> impl Iterator<Item = Match> {
    let is_about = |it: &&Expect| {
        it.kind == witness.kind && (it.intent.is_none() || it.intent == witness.intent)
    };
    step.expectations().filter(is_about).map(|it| it.matching)
}

pub(crate) fn expects(step: &Step, witness: &Violation, network: &Network) -> bool {
    let header = witness.header.resolve(network);
    header.is_some_and(|header| expected_by(step, witness).any(|it| it.holds(&header)))
}

/// Whether a weighing goes back to a late step's own time. A brief one is followed by one that does.
pub(crate) fn looks_back(stamp: Stamp, review: &Review) -> bool {
    stamp.is_late() && stamp.has_past() && !review.task.is_brief()
}

/// Applies a step, and looks for the kinds that haven't been reported of it. Where a fault is plain
/// to see elsewhere, settling its kind in one part of a shard can take seconds.
pub(crate) fn judge_news(
    engine: &mut Engine,
    own: &Past,
    scope: &Scope,
    review: &Review,
) -> Judgement {
    let mut told: Vec<Kind> = review.told_of(own.position).map(|(kind, _)| kind).collect();
    told.retain(|&kind| own.step.expectations().all(|it| it.kind != kind));
    engine.judge_within(&own.step, scope, &told)
}
