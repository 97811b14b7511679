//! Keeps every intent's [`Range`] true as steps go by.

use std::collections::VecDeque;

use foldhash::HashMap;
use hopcheck_model::{Action, Intent, Must, Name, Prefix, SwitchId};
use hopcheck_tables::{Does, Shared, SharedVec};

use super::range::{Opening, Range};
use super::watched::Watched;
use crate::area::{Area, areas};
use crate::store::{Dest, Plane, Side, Sided};
use crate::walk::EcmpSets;

/// A step with more route edits than this isn't searched for those that deliver.
const MOST_EDITS: usize = 64;

/// By the intent's number. There are none while rules rewrite, which a range can't follow.
#[derive(Clone, Default)]
pub(super) struct Ranges {
    ranges: SharedVec<Shared<Range>>,
    /// Those that may have grown past what is true now, which are made afresh in turn.
    doubted: Shared<VecDeque<usize>>,
    steps: usize,
}

impl Ranges {
    /// `None` for `spread`, too.
    pub fn of(&self, watched: &Watched) -> Option<&Range> {
        let range = self.ranges.get(watched.number).map(|it| &**it);
        range.filter(|_| !watched.intent.must.counts_ports())
    }

    /// Call it once a step is open.
    pub fn follow(&mut self, plane: &Plane, ecmp_sets: &mut EcmpSets) {
        if !plane.rewrites.is_empty() || self.ranges.len() != plane.intents.watched.len() {
            *self = Self::default();
        }
        if self.ranges.is_empty() {
            return;
        }
        for area in areas(plane) {
            let mut overlapping = plane.intents.declared_within(area).peekable();
            let acting =
                overlapping.peek().map(|_| acting_switches(plane, &area)).unwrap_or_default();
            let openings = Vec::from_iter(acting.into_iter().filter_map(|it| opening(plane, it)));
            for (watched, part) in overlapping.filter(|it| !it.0.intent.must.counts_ports()) {
                let range = &mut self.ranges[watched.number];
                range.follow(plane, ecmp_sets, watched, part.dest, &openings);
                if !range.is_doubted && !proves_enough(range, watched) {
                    range.is_doubted = true;
                    self.doubted.push_back(watched.number);
                }
            }
        }
    }

    /// Call it between steps. Returns how many next hops it has looked at.
    pub fn renew(&mut self, plane: &Plane, ecmp_sets: &mut EcmpSets) -> u64 {
        let (watched, mut next_hops) = (&plane.intents.watched, 0);
        let mut make = |watched: &Watched, like: Option<&Range>| match watched.intent.must {
            Must::Spread | Must::Uplinks => Shared::default(),
            _ => {
                let (range, more) = Range::new(plane, ecmp_sets, watched, like);
                next_hops += more;
                Shared::from(range)
            }
        };
        if self.ranges.len() != watched.len()
            && plane.rewrites.is_empty()
            && plane.settings.shortcuts
        {
            // An intent for each rack would otherwise have the whole network gone through for each rack.
            let mut large = HashMap::<Intent, Shared<Range>>::default();
            let ranges = watched.iter().map(|it| {
                let sort = Intent { id: Name::default(), from: None, ..it.intent.clone() };
                let range = make(it, large.get(&sort).map(|it| &**it));
                if range.switch_count() > plane.settings.fewest_together.pow(2)
                    && proves_enough(&range, it)
                {
                    large.entry(sort).or_insert_with(|| range.clone());
                }
                range
            });
            *self = Self { ranges: ranges.collect(), ..Self::default() };
        }
        self.steps += 1;
        if self.steps.is_multiple_of(plane.settings.fewest_together.pow(3))
            && let Some(number) = self.doubted.pop_front()
        {
            self.ranges[number] = make(&watched[number], None);
        }
        next_hops
    }
}

/// Whether a smaller range would spare the intent no more work.
fn proves_enough(range: &Range, watched: &Watched) -> bool {
    match watched.intent.must {
        Must::Reach | Must::Agree => !range.may_miss,
        _ => !range.may_hit,
    }
}

/// The switches whose actions for the area may lead elsewhere than they did, or to ingresses that let
/// more through.
pub(super) fn acting_switches(plane: &Plane, area: &Area) -> Vec<SwitchId> {
    let (delta, view) = (plane.delta(), plane.view(Side::After));
    let inside = delta.routes_within(area.dest).iter();
    // An area of a narrowed scope may lie inside an edited prefix.
    let lengths = 0..if plane.narrowed.is_some() { area.dest.prefix.length() } else { 0 };
    let around = lengths.flat_map(|length| {
        let prefix = Prefix::new(area.dest.family(), area.dest.prefix.bits(), length);
        delta.routes_of(Dest { prefix, ..area.dest })
    });
    let mut switches: Vec<SwitchId> = inside.chain(around).map(|edit| edit.switch).collect();
    switches.extend(delta.replugged.iter().chain(&delta.refiltered));
    switches.extend(delta.refiltered.iter().flat_map(|&switch| view.config(switch).peers.iter()));
    switches.sort_unstable();
    switches.dedup();
    switches
}

/// `None` if the open step gave the switch no new way.
fn opening(plane: &Plane, switch: SwitchId) -> Option<Opening> {
    let (delta, own) = (plane.delta(), &plane.tables.delta);
    let lets_more_through =
        |id| delta.filters_of(id).iter().any(|it| !it.came || it.filter.action != Action::Deny);
    let anywhere = Some(Opening { switch, towards: None });
    if plane.is_edited() || delta.routes.len() > MOST_EDITS || lets_more_through(switch) {
        return anywhere;
    }
    let Sided { before, after } = Sided::from_fn(|side| plane.view(side).wiring(switch));
    let regrouped = own.groups_of(switch).iter().map(|edit| Some(edit.action));
    let written = own.routes.iter().filter(|it| it.switch == switch).map(|it| it.actions.after);
    let mut ports = before.dead.minus(&after.dead);
    for action in regrouped.chain(written) {
        match action.map(|it| plane.tables.switch(switch).actions.get(it)) {
            Some(act) if act.does == Does::Forward => ports = ports.or(&act.ports),
            _ => return anywhere,
        }
    }
    if ports.meets(&after.edges) {
        return anywhere;
    }
    let mut towards = Vec::from_iter(ports.and(&after.links).iter().map(|it| after.peer(it).0));
    towards.extend(
        plane.view(Side::After).config(switch).peers.iter().filter(|&&it| lets_more_through(it)),
    );
    (!towards.is_empty()).then_some(Opening { switch, towards: Some(towards) })
}
