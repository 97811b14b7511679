//! Keeps every intent's [`Range`] true as steps go by.

use std::collections::VecDeque;

use hopcheck_model::{Action, Must, Port, PortSet, Prefix, SwitchId};

use super::places::Share;
use super::range::Range;
use super::set::Watched;
use crate::judge::{Area, areas};
use crate::store::{Dest, Plane, Side, Sided};
use crate::walk::Fans;

/// A step with more route edits than this isn't searched for those that deliver.
const MOST_EDITS: usize = 64;

/// By the intent's number. There are none while rules rewrite, which a range can't follow.
#[derive(Default)]
pub(super) struct Ranges {
    ranges: Vec<Range>,
    /// Those that may have grown past what is true now, which are made afresh in turn.
    doubted: VecDeque<usize>,
    steps: usize,
}

impl Ranges {
    /// `None` for `spread`, too.
    pub fn of(&self, watched: &Watched) -> Option<&Range> {
        self.ranges.get(watched.number).filter(|_| watched.intent.must != Must::Spread)
    }

    /// False only if none of the intent's packets starts at the switch or is acted on by it.
    pub fn may_meet(&self, watched: &Watched, switch: SwitchId) -> bool {
        self.of(watched).is_none_or(|range| range.has(switch))
            || watched.from.share(switch) != Share::Nothing
    }

    /// Call it once a step is open.
    pub fn follow(&mut self, plane: &Plane, fans: &mut Fans) {
        if !plane.rewrites.is_empty() || self.ranges.len() != plane.intents.watched.len() {
            *self = Self::default();
        }
        if self.ranges.is_empty() {
            return;
        }
        for area in areas(plane) {
            let mut overlapping = plane.intents.within(area).peekable();
            let acting =
                overlapping.peek().map(|_| acting_switches(plane, &area)).unwrap_or_default();
            let acting: Vec<_> =
                acting.into_iter().map(|it| (it, may_deliver_more(plane, it))).collect();
            for (watched, part) in overlapping.filter(|it| it.0.intent.must != Must::Spread) {
                let range = &mut self.ranges[watched.number];
                range.follow(plane, fans, watched, part.dest, &acting);
                if !range.is_doubted && !proves_enough(range, watched) {
                    range.is_doubted = true;
                    self.doubted.push_back(watched.number);
                }
            }
        }
    }

    /// Call it between steps.
    pub fn renew(&mut self, plane: &Plane, fans: &mut Fans) {
        let watched = &plane.intents.watched;
        let mut make = |watched: &Watched| match watched.intent.must {
            Must::Spread => Range::default(),
            _ => Range::new(plane, fans, watched),
        };
        if self.ranges.len() != watched.len()
            && plane.rewrites.is_empty()
            && plane.settings.shortcuts
        {
            *self = Self { ranges: watched.iter().map(&mut make).collect(), ..Self::default() };
        }
        self.steps += 1;
        if self.steps.is_multiple_of(plane.settings.fewest_together.pow(3))
            && let Some(number) = self.doubted.pop_front()
        {
            self.ranges[number] = make(&watched[number]);
        }
    }
}

/// Whether a smaller range would spare the intent no more work.
fn proves_enough(range: &Range, watched: &Watched) -> bool {
    match watched.intent.must {
        Must::Reach | Must::Agree => !range.may_miss,
        _ => !range.may_hit,
    }
}

/// The switches whose actions for the area may lead elsewhere than they did, or to doors that let
/// more through.
pub(super) fn acting_switches(plane: &Plane, area: &Area) -> Vec<SwitchId> {
    let (delta, view) = (&plane.delta, plane.view(Side::After));
    let inside = plane.edits_within(area.dest).iter();
    // An area of a narrowed scope may lie inside an edited prefix.
    let lengths = 0..if plane.narrowed { area.dest.prefix.length() } else { 0 };
    let around = lengths.flat_map(|length| {
        let prefix = Prefix::new(area.dest.family(), area.dest.prefix.bits(), length);
        plane.edits_of(Dest { prefix, ..area.dest })
    });
    let mut switches: Vec<SwitchId> = inside.chain(around).map(|edit| edit.switch).collect();
    switches.extend(delta.replugged.iter().chain(&delta.refiltered));
    switches.extend(delta.refiltered.iter().flat_map(|&switch| view.config(switch).peers.iter()));
    switches.sort_unstable();
    switches.dedup();
    switches
}

/// False if every way that the open step gave the switch is over a link.
fn may_deliver_more(plane: &Plane, switch: SwitchId) -> bool {
    let delta = &plane.delta;
    if delta.edited || delta.routes.len() > MOST_EDITS || delta.refiltered.contains(&switch) {
        return true;
    }
    let Sided { before, after } = Sided::from_fn(|side| plane.view(side).config(switch));
    let is_edge = |port: &str| plane.network().switch(switch).ports.get(port) == Some(&Port::Edge);
    let has_edge = |ports: &PortSet| ports.iter().any(is_edge);
    let group = |id| plane.view(Side::After).group(switch, id);
    let mut regrouped = delta.regrouped.iter().filter(|edit| edit.switch == switch);
    let mut written = delta.routes.iter().filter(|edit| edit.switch == switch);
    before.down.difference(&after.down).any(|port| is_edge(port))
        || regrouped.any(|edit| group(&edit.id).is_some_and(has_edge))
        || written.any(|edit| {
            match plane.routes.get(edit.dest, switch).map(|id| plane.actions.get(id)) {
                Some(Action::Ports(ports)) => has_edge(ports),
                Some(Action::Group(id)) => group(id).is_some_and(has_edge),
                _ => true,
            }
        })
}
