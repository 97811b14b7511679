//! Works out what may bear on a step's witnesses.
//!
//! Let the cut show the time T. A witness surely existed if no stale switch bears on it, no change
//! that follows in the replay could have come before T, and one of these holds as well:
//!
//! - none of the changes that surely follow, within twice the clock error, touches it. Then it stood
//!   one clock error after T, in whatever order the earlier ones went in;
//! - none of the changes that may or may not precede touches it. Then it stood just after the step.
//!
//! If the step has a [span](crate::spans), T is the end of that.
//!
//! A late report's cut has changes that were installed after it, so T is at first the latest of their
//! times. But to the witness, the cut also shows any earlier time, back to the report's own, after
//! which none of them touches it.

use foldhash::HashSet;
use hopcheck_engine::Doubt;
use hopcheck_model::{Change, Edit, Kind, Network, Op, Step, Violation};
use hopcheck_order::Timing;
use hopcheck_order::review::Review;

use crate::history::Past;
use crate::replay::Order;
use crate::{held, lagging, reach, spans};

#[derive(Default)]
pub(crate) struct Doubts {
    /// Stale switches, and reports that were installed before T and placed after the step, or the
    /// other way round.
    pub stale: Vec<Doubt>,
    /// On one side of T in the replay, but perhaps not in truth.
    unordered: Vec<Doubt>,
    /// Later by `seq` or `after`, and near.
    following: Vec<Doubt>,
    /// Earlier in the replay, but perhaps not in truth.
    preceding: Vec<Doubt>,
    /// The cut has intents, or VRFs, that were set after T.
    has_later_intents: bool,
    has_later_vrfs: bool,
}

impl Doubts {
    /// For the cut after `steps[..done]`, which shows `time_us`. `own` is the step that made it, if that matters.
    pub fn new(
        steps: &[Past],
        done: usize,
        own: Option<&Past>,
        time_us: u64,
        order: Order,
        review: &Review,
    ) -> Self {
        let blur_us =
            |past: &Past| if past.stamp.timing == Timing::Guessed { review.blur_us } else { 0 };
        // An untimed step counts as installed at its position, so only its overtakers are in question.
        let is_timed = |past: &&Past| past.stamp.is_timed();
        let near_us = if own.is_none_or(|own| is_timed(&own)) { review.near_us } else { 0 };
        let on_time = own.filter(|own| own.stamp.at_us == time_us && is_timed(own));
        let shown_us = own.map_or(time_us, |own| time_us.max(own.stamp.span_end_us()));
        let mut doubts = Self::default();

        // A report that has yet to come may be an overtaker too.
        let earlier = steps[..done]
            .iter()
            .rev()
            .take_while(|it| it.stamp.as_of_us() + review.near_us > time_us);
        let swapped_us =
            earlier.filter(is_timed).map(|it| it.stamp.at_us.min(time_us) + review.near_us);
        let until_us = match own {
            Some(own) if !is_timed(&own) => swapped_us.fold(time_us, u64::max),
            Some(own) => time_us.max(own.stamp.latest_us()) + near_us,
            None => time_us + near_us,
        };
        for (switch, known_us) in review.unknown_in(time_us..until_us) {
            let is_own = on_time
                .is_some_and(|own| own.step.changes.iter().any(|change| change.switch == switch));
            let doubt = Doubt::all_of(switch);
            if is_own && known_us + 1 >= time_us {
                doubts.following.push(doubt)
            } else {
                doubts.stale.push(doubt)
            }
        }
        let may_be_near = |past: &&Past| {
            order == Order::Positions || past.stamp.at_us <= shown_us + near_us + review.blur_us
        };
        let later = steps[done..]
            .iter()
            .take_while(|past| past.position <= review.through)
            .take_while(may_be_near);
        for past in later
            .filter(is_timed)
            .filter(|past| past.stamp.at_us.saturating_sub(blur_us(past)) <= shown_us + near_us)
        {
            let list = match on_time {
                Some(own) if surely_follows(past, own, near_us) => &mut doubts.following,
                None if own.is_some_and(|own| !is_timed(&own) && held::follows(past, own)) => {
                    continue;
                }
                _ if past.stamp.at_us + near_us < time_us => &mut doubts.stale,
                _ => &mut doubts.unordered,
            };
            list.extend(touched_by(past));
        }
        if let Some(own) = own.filter(|it| !is_timed(it)) {
            let overtakers = overtakers(own, steps[..done].iter(), steps[done..].iter(), review);
            doubts.unordered.extend(overtakers.into_iter().flat_map(touched_by));
        }
        doubts.add_spans((steps, done), own, (time_us, shown_us), review);
        let since_us = time_us.saturating_sub(near_us + own.map_or(0, blur_us));
        let may_be_near = |past: &&Past| order == Order::Positions || past.stamp.at_us >= since_us;
        for past in steps[..done]
            .iter()
            .rev()
            .take_while(may_be_near)
            .filter(is_timed)
            .filter(|past| past.stamp.at_us >= since_us)
        {
            if on_time.is_none_or(|own| !surely_follows(own, past, near_us)) {
                doubts.preceding.extend(touched_by(past));
            }
        }
        if let Some(own) = own.filter(|own| time_us < own.stamp.as_of_us()) {
            let known = steps.iter().filter(|it| it.position <= review.through);
            let unordered = known.filter(|it| lagging::are_unordered(own, it, near_us));
            doubts.stale.extend(unordered.flat_map(touched_by));
            let may_be_later = |it: &&Past| {
                !it.stamp.shares_time_with(&own.stamp) && it.stamp.latest_us() > time_us
            };
            let earlier = steps[..done].iter().filter(|it| !follows(&own.step, &it.step));
            doubts.stale.extend(earlier.filter(may_be_later).flat_map(touched_by));
        }
        if order == Order::Positions && own.is_some_and(|own| time_us < own.stamp.as_of_us()) {
            for past in &steps[..done] {
                let list = match past.stamp.is_timed() {
                    _ if own.is_some_and(|own| held::follows(own, past)) => continue,
                    false if past.stamp.as_of_us() + near_us > time_us => {
                        doubts.note_globals(&past.step);
                        &mut doubts.stale
                    }
                    _ if past.stamp.at_us > time_us + near_us => &mut doubts.stale,
                    _ if past.stamp.at_us > time_us => &mut doubts.unordered,
                    _ => continue,
                };
                list.extend(touched_by(past));
            }
        }
        // A batch of held steps may have thousands for one prefix.
        for list in
            [&mut doubts.stale, &mut doubts.unordered, &mut doubts.following, &mut doubts.preceding]
        {
            let mut seen = HashSet::default();
            list.retain(|it| seen.insert((it.switch, it.headers, it.ports)));
        }
        doubts
    }

    /// Adds the steps that are dated on one side of `own`, and that a span lets be on the other.
    fn add_spans(
        &mut self,
        (steps, done): (&[Past], usize),
        own: Option<&Past>,
        (time_us, shown_us): (u64, u64),
        review: &Review,
    ) {
        for past in steps[..done].iter().filter(|it| it.stamp.has_span()) {
            let end_us = past.stamp.span_end_us();
            let may_be_later = own.is_none_or(|own| match own.stamp.is_timed() {
                true => !follows(&own.step, &past.step),
                false => spans::overlap(own, past, review.near_us),
            });
            if may_be_later && end_us > shown_us {
                self.unordered.extend(touched_by(past));
            } else if may_be_later && end_us + review.near_us >= time_us {
                self.preceding.extend(touched_by(past));
            }
        }
        let Some(own) = own.filter(|it| it.stamp.has_span()) else { return };
        let untimed = steps[done..].iter().filter(|it| !it.stamp.is_timed());
        for past in untimed.filter(|it| spans::overlap(own, it, review.near_us)) {
            self.note_globals(&past.step);
            self.unordered.extend(touched_by(past));
        }
    }

    /// The step may be on the wrong side of T.
    fn note_globals(&mut self, step: &Step) {
        let of_vrf = |it: &Edit| matches!(it, Edit::AddVrf { .. } | Edit::RemoveVrf(_));
        self.has_later_vrfs |= step.edits.iter().any(of_vrf);
        self.has_later_intents |= step.intents.is_some();
    }

    /// False if the witness can't be firm, whichever switches it rests on.
    pub fn may_spare(&self, witness: &Violation) -> bool {
        !(self.has_later_vrfs || self.has_later_intents && witness.kind == Kind::Intent)
    }

    /// Whether any change comes soon after.
    pub fn has_near(&self) -> bool {
        !self.unordered.is_empty() || !self.following.is_empty()
    }

    /// Lists of doubts. A witness is firm if any one of them leaves it alone.
    pub fn choices(&self) -> impl Iterator<Item = Vec<Doubt>> {
        let only_one = self.following.is_empty() || self.preceding.is_empty();
        let either: &[&[Doubt]] =
            if only_one { &[&[]] } else { &[&self.following, &self.preceding] };
        let lists: Vec<_> =
            either.iter().map(|more| [&self.stale, &self.unordered, *more].concat()).collect();
        lists.into_iter()
    }
}

/// An untimed step comes after the changes that are stamped before it. So it may come after these later ones
/// too, each of which may have been installed before one of those on the same headers. For any other
/// header there is a moment between the two sides.
pub(crate) fn overtakers<'a>(
    untimed: &Past,
    earlier: impl Iterator<Item = &'a Past>,
    later: impl Iterator<Item = &'a Past>,
    review: &Review,
) -> Vec<&'a Past> {
    let is_close = |it: &&Past| {
        it.stamp.is_timed()
            && !it.stamp.unchecked
            && it.position <= review.through
            && it.stamp.at_us.abs_diff(untimed.stamp.at_us) <= review.near_us
    };
    let earlier = Vec::from_iter(earlier.filter(is_close));
    let may_be_swapped = |later: &&Past| {
        earlier.iter().any(|earlier| {
            earlier.stamp.at_us + review.near_us >= later.stamp.at_us
                && !follows(&later.step, &earlier.step)
                && reach::overlap(&earlier.reach, &later.reach)
        })
    };
    let later = later.filter(is_close).filter(|it| !surely_follows(it, untimed, review.near_us));
    later.filter(may_be_swapped).collect()
}

/// Whether it [`follows`], or does by the clocks. `after` can bring two stamps nearer than the clocks are.
pub(crate) fn surely_follows(later: &Past, earlier: &Past, near_us: u64) -> bool {
    let clock_us = earlier.step.changes.first().and_then(|it| it.time_us?.try_into().ok());
    // A clock that is further behind the stamp than this is wrong.
    let clock_us = clock_us.filter(|it: &u64| it + near_us >= earlier.stamp.at_us);
    follows(&later.step, &earlier.step)
        || held::follows(later, earlier)
        || [later, earlier]
            .iter()
            .all(|it| matches!(it.stamp.timing, Timing::Reported | Timing::AfterGap))
            && clock_us.is_some_and(|it| it + near_us < later.stamp.at_us)
}

/// The times before its cut's own that a late step's witnesses may be shown to have stood at: for
/// each, that of the last change in the cut that touches its header, that of the last which does so
/// on its paths, and then the step's own.
pub(crate) fn earlier_times(
    steps: &[Past],
    own: &Past,
    witnesses: &[Violation],
    network: &Network,
) -> Vec<u64> {
    let mut times = vec![own.stamp.at_us];
    // A time in between means nothing on a doubted clock.
    for witness in witnesses.iter().filter(|_| !own.stamp.is_doubted()) {
        let Some(header) = witness.header.resolve(network) else { continue };
        let passed: Vec<_> =
            witness.hops().filter_map(|it| network.switch_id(&it.switch)).collect();
        let is_passed =
            |past: &&Past| past.step.changes.iter().any(|it| passed.contains(&it.switch));
        let touching = steps.iter().filter(|past| past.reach.iter().any(|it| it.holds(&header)));
        times.extend(touching.clone().map(|past| past.stamp.at_us).max());
        times.extend(touching.filter(is_passed).map(|past| past.stamp.at_us).max());
    }
    times.retain(|time_us| (own.stamp.at_us..own.stamp.as_of_us()).contains(time_us));
    times.sort_unstable_by(|a, b| b.cmp(a));
    times.dedup();
    times
}

/// Whether `later` is `earlier` or comes after it by `seq` or by its own `after`.
pub(crate) fn follows(later: &Step, earlier: &Step) -> bool {
    let is_after = |later: &Change, earlier: &Change| {
        later.switch == earlier.switch
            || later
                .after
                .iter()
                .any(|&(switch, seq)| switch == earlier.switch && seq >= earlier.seq)
    };
    later.changes.iter().any(|later| earlier.changes.iter().any(|earlier| is_after(later, earlier)))
}

/// A stale switch that made the change bears on all its witnesses.
pub(crate) fn is_by_stale_switch(own: &Past, time_us: u64, review: &Review) -> bool {
    let is_stale =
        |switch| review.unknown_in(time_us..time_us.saturating_sub(1)).any(|it| it.0 == switch);
    own.step.changes.iter().any(|change| is_stale(change.switch))
}

pub(crate) fn touched_by(past: &Past) -> impl Iterator<Item = Doubt> {
    let changed = past.step.changes.iter().flat_map(|change| {
        let ports = change.ops.iter().any(|op| matches!(op, Op::SetPort { .. }));
        past.reach.iter().map(move |&headers| Doubt { switch: change.switch, headers, ports })
    });
    // The inverse has the links that went with a switch.
    let edited = past.step.edits.iter().chain(&past.undo.edits).flat_map(|edit| match *edit {
        Edit::AddLink([(a, _), (b, _)]) | Edit::RemoveLink([(a, _), (b, _)]) => vec![a, b],
        Edit::AddSwitch { id, .. }
        | Edit::RemoveSwitch(id)
        | Edit::AddEdgePort(id, _)
        | Edit::RemoveEdgePort(id, _) => vec![id],
        Edit::AddVrf { .. } | Edit::RemoveVrf(_) => Vec::new(),
    });
    changed.chain(edited.map(Doubt::all_of))
}
