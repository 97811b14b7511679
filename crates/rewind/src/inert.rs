//! Finds the steps whose place in time can't matter.
//!
//! A step is *idle* if every state had the same outcome on both sides of it, on its own cut, and
//! no changed state looped. Take a stretch of the log, and any cut that holds some of its steps,
//! each switch's in order. A step is **inert** in the stretch if, of the switches that the stretch
//! changes, those that its packets can come to have only idle steps, and no two lead to each other.
//!
//! Then its states have one outcome in all those cuts. Go up from the last such switch: what lies
//! beyond it is the same in every cut, so its outcomes turn on its own tables alone, and each
//! version of those was found to give what the one before gave. Findings follow from outcomes. So
//! an inert step brings no finding, and alters none of another step's, wherever it is put.
//! All of this goes header by header, so a step may be idle, and inert, for only some of its headers.
//!
//! An idle step may move the losses of a header that no rule delivers. So no step is inert if one
//! that isn't idle may make it wanted, wherever that one is.
//!
//! No state leads to an entry. So a step that only denies or permits at edge ports keeps no other from
//! being inert, though it isn't idle.
//!
//! A route that sends its packets by the same links as the one that it replaces or hides changes no path.
//! Its switch's own steps keep their order, so that holds in every cut, whatever is stirred beyond it.

use std::ops::ControlFlow;

use foldhash::HashMap;
use hopcheck_engine::{Engine, Flow, Region};
use hopcheck_model::{Action, KeyRange, Match, Network, Op, Port, Position, Stage, SwitchId};

use crate::history::{Past, Stirs};
use crate::reach::{self, Part};

/// Past this many steps at switches that lie on cycles, they aren't compared in pairs.
const MOST_ON_CYCLES: usize = 128;
/// Asking where a step's packets go costs as much as passing over this many steps.
const LOOKS_PER_QUESTION: usize = 16;

/// For late steps, the prefixes outside which they are inert from their time to their position.
pub(crate) type Stirred = imbl::OrdMap<Position, Vec<Part>>;

/// Some steps in time order, and where packets can go whichever of them are applied.
pub(crate) struct Mix<'a> {
    steps: &'a [Past],
    /// The indexes of the late ones.
    late: Vec<usize>,
    /// The steps with no clock, edits among them.
    untimed: Vec<&'a Past>,
    network: &'a Network,
    /// `None` if a step may alter the paths of headers that its rules don't match.
    flow: Option<Flow<'a>>,
    /// What this rewind has found so far, for the addresses at hand, and what earlier ones did.
    pub stirred: Stirred,
    stirred_earlier: Stirred,
    /// How many steps have been looked at so far.
    pub looks: usize,
}

/// The steps of a stretch that touch the same headers as one of them.
pub(crate) struct Stretch<'a> {
    pub steps: Vec<&'a Past>,
    pub part: Part,
    /// A late step that was placed after this time was judged with steps outside the stretch.
    to_us: u64,
}

impl<'a> Mix<'a> {
    pub fn new(engine: &'a Engine, steps: &'a [Past], stirred_earlier: Stirred) -> Self {
        let is_local = steps.iter().all(|past| past.is_local);
        let versions = steps.iter().flat_map(|past| [&past.step, &past.undo]);
        Self {
            steps,
            late: (0..steps.len()).filter(|&index| steps[index].stamp.is_late()).collect(),
            untimed: steps.iter().filter(|past| !past.stamp.is_timed()).collect(),
            network: engine.network(),
            flow: is_local.then(|| engine.flow(versions)),
            stirred: Stirred::new(),
            stirred_earlier,
            looks: 0,
        }
    }

    pub fn untimed_between(&self, from_us: u64, to_us: u64) -> &[&'a Past] {
        let since = &self.untimed[self.untimed.partition_point(|it| it.stamp.at_us < from_us)..];
        &since[..since.partition_point(|it| it.stamp.at_us <= to_us)]
    }

    /// The steps between two times, and the late ones that those were judged without.
    pub fn stretch(&mut self, own: &Past, part: Part, from_us: u64, to_us: u64) -> Stretch<'a> {
        let steps = self.steps;
        let (first, end) = (
            steps.partition_point(|past| past.stamp.at_us < from_us),
            steps.partition_point(|past| past.stamp.at_us <= to_us),
        );
        let late = self.late.iter().take_while(|&&index| index < first).map(|&index| &steps[index]);
        let all = late.filter(|past| past.stamp.as_of_us() >= from_us).chain(&steps[first..end]);
        let mut stretch = Stretch::of(all, part, to_us, &mut self.looks);
        stretch.steps.retain(|past| reach::overlap(&past.reach, &own.reach));
        stretch
    }

    /// Likewise, but it goes on to where the last of those late steps was placed. They then say as
    /// much as the others.
    pub fn whole_stretch(
        &mut self,
        own: &Past,
        part: Part,
        from_us: u64,
        to_us: u64,
    ) -> Stretch<'a> {
        let stretch = self.stretch(own, part, from_us, to_us);
        let placed_us = stretch.steps.iter().map(|past| past.stamp.as_of_us()).max();
        let Some(placed_us) = placed_us.filter(|&it| it > to_us) else { return stretch };
        let mut stretch = self.stretch(own, part, from_us, placed_us);
        stretch.steps.retain(|past| past.stamp.as_of_us() <= placed_us);
        stretch
    }

    pub fn narrowed(&mut self, stretch: &Stretch<'a>, part: Part) -> Stretch<'a> {
        Stretch::of(stretch.steps.iter().copied(), part, stretch.to_us, &mut self.looks)
    }

    /// Whether one of the stretch's steps is inert in it, for the headers that it is about.
    pub fn is_inert(&mut self, own: &Past, stretch: &Stretch) -> bool {
        self.spoilers(own, stretch, &mut |_| ControlFlow::Break(())).is_continue()
    }

    /// False if `own` is idle with `other` whenever it is without, for these headers.
    pub fn may_rest_on(&mut self, own: &Past, other: &Past, (vrf, prefix): Part) -> bool {
        let (Some(flow), network) = (self.flow.as_mut(), self.network) else { return true };
        let region = flow.region(vrf, prefix);
        sites(other, network).any(|(site, _)| {
            flow.may_deliver(region, site)
                || sites(own, network).any(|(own, _)| own == site || flow.leads(region, own, site))
        })
    }

    /// False if no rule that delivers these headers can come or go with the step.
    pub fn may_alter_delivery(&mut self, past: &Past, (vrf, prefix): Part) -> bool {
        let (Some(flow), network) = (self.flow.as_mut(), self.network) else { return true };
        let region = flow.region(vrf, prefix);
        let only_filters = |(_, op): (_, &Op)| match op {
            Op::SetFilter(filter) => matches!(filter.action, Action::Permit | Action::Deny),
            op => matches!(op, Op::DeleteFilter { .. }),
        };
        !past.step.ops().chain(past.undo.ops()).all(only_filters)
            && may_act(flow, region, past)
            && sites(past, network).any(|(site, _)| flow.may_deliver(region, site))
    }

    /// Disjoint prefixes outside which the step is inert.
    pub fn stirred_parts(&mut self, own: &Past, stretch: &Stretch) -> Vec<Part> {
        let mut parts = Vec::new();
        let _ = self.spoilers(own, stretch, &mut |part| {
            parts.push(part);
            if part == stretch.part { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
        reach::outermost(parts)
    }

    /// Visits the prefixes in which something keeps the step from being inert.
    fn spoilers(
        &mut self,
        own: &Past,
        stretch: &Stretch,
        visit: &mut dyn FnMut(Part) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        let (part, network) = (stretch.part, self.network);
        let Some(flow) = self.flow.as_mut() else { return visit(part) };
        let region = flow.region(part.0, part.1);
        let stirred = |past: &Past| {
            if past.stamp.as_of_us() <= stretch.to_us {
                return past.stirred_in(part);
            }
            let mut known = [&self.stirred, &self.stirred_earlier].into_iter();
            match known.find_map(|it| it.get(&past.position)) {
                Some(parts) => reach::shared_parts(parts, part).collect(),
                None => reach::parts_within(&past.reach, part).collect(),
            }
        };
        if !may_act(flow, region, own) {
            return ControlFlow::Continue(());
        }
        stirred(own).into_iter().try_for_each(&mut *visit)?;
        self.looks += LOOKS_PER_QUESTION * stretch.steps.len();
        let steps = stretch.steps.iter().copied().filter(|past| may_act(flow, region, past));
        let steps: Vec<&Past> = steps.collect();
        let starts: Vec<SwitchId> = sites(own, network).map(|(site, _)| site).collect();
        let is_below = |flow: &mut Flow, site| {
            starts.iter().any(|&start| start == site || flow.leads(region, start, site))
        };
        // Ports come first, so that a conflict is laid to the step with the fewer headers.
        let ports = steps.iter().flat_map(|past| sites(past, network));
        let mut writers: HashMap<SwitchId, SwitchId> = ports.filter(|it| it.0 != it.1).collect();
        for past in &steps {
            let mut stirred = stirred(past);
            stirred.retain(|_| !only_filters_entries(past, network));
            for (site, writer) in sites(past, network) {
                // Two switches' steps on one's states give it versions that were never judged.
                let is_shared = *writers.entry(site).or_insert(writer) != writer;
                if (is_shared || !stirred.is_empty())
                    && (flow.may_deliver(region, site) || is_below(flow, site))
                {
                    match is_shared {
                        true => reach::parts_within(&past.reach, part).try_for_each(&mut *visit)?,
                        false => stirred.iter().copied().try_for_each(&mut *visit)?,
                    }
                }
            }
        }
        writers.retain(|&site, _| is_below(flow, site));
        let several = writers.len() > 1;
        writers.retain(|&site, _| several && flow.leads(region, site, site));
        let mut cyclic: Vec<(SwitchId, &Past)> = Vec::new();
        for &past in steps.iter().filter(|_| writers.len() > 1) {
            let own = sites(past, network).filter(|it| writers.contains_key(&it.0));
            cyclic.extend(own.map(|(site, _)| (site, past)));
        }
        if cyclic.len() > MOST_ON_CYCLES {
            return visit(part);
        }
        for (index, &(site, past)) in cyclic.iter().enumerate() {
            for &(other, earlier) in cyclic[..index].iter().filter(|it| it.0 != site) {
                let shared = reach::parts_within(&past.reach, part);
                for shared in shared.flat_map(|it| reach::parts_within(&earlier.reach, it)) {
                    if flow.leads(region, site, other) && flow.leads(region, other, site) {
                        visit(shared)?;
                    }
                }
            }
        }
        ControlFlow::Continue(())
    }
}

impl<'a> Stretch<'a> {
    fn of(
        steps: impl Iterator<Item = &'a Past>,
        part @ (vrf, prefix): Part,
        to_us: u64,
        looks: &mut usize,
    ) -> Self {
        let (range, headers) = (KeyRange::of(vrf, prefix), [Match::route(vrf, prefix)]);
        let touches = |past: &&Past| {
            *looks += 1;
            past.hull.is_some_and(|hull| hull.intersection(&range).is_some())
                && reach::overlap(&past.reach, &headers)
        };
        Self { steps: steps.filter(touches).collect(), part, to_us }
    }
}

fn only_filters_entries(past: &Past, network: &Network) -> bool {
    past.step.ops().chain(past.undo.ops()).all(|(switch, op)| match op {
        Op::SetFilter(filter) => {
            let is_edge = |port| network.switch(switch).ports.get(port) == Some(&Port::Edge);
            filter.stage == Stage::In
                && matches!(filter.action, Action::Permit | Action::Deny)
                && !filter.may_be_a_piece()
                && filter.ports.as_ref().is_some_and(|it| it.iter().all(is_edge))
        }
        op => matches!(op, Op::DeleteFilter { .. }),
    })
}

fn may_act(flow: &Flow, region: Region, past: &Past) -> bool {
    !matches!(past.stirs, Stirs::Never)
        && (flow.may_act(region, &past.step) || flow.may_act(region, &past.undo))
}

/// The switches whose states a step changes, each with the switch that makes the change.
fn sites<'a>(past: &'a Past, network: &'a Network) -> impl Iterator<Item = (SwitchId, SwitchId)> {
    let peers = past.step.ops().filter_map(|(switch, op)| {
        let Op::SetPort { port, .. } = op else { return None };
        let &Port::Link { peer, .. } = network.switch(switch).ports.get(port)? else { return None };
        Some((peer, switch))
    });
    past.step.changes.iter().map(|change| (change.switch, change.switch)).chain(peers)
}
