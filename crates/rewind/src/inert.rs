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
//!
//! An idle step may move the losses of a header that no rule delivers. So no step is inert if one
//! that isn't idle may make it wanted, wherever that one is.

use foldhash::HashMap;
use hopcheck_engine::{Engine, Flow};
use hopcheck_model::{KeyRange, Match, Network, Op, Port, SwitchId};

use crate::history::Past;
use crate::reach::{self, Part};

/// Some steps in time order, and where packets can go whichever of them are applied.
pub(crate) struct Mix<'a> {
    steps: &'a [Past],
    /// The indexes of the late ones.
    late: Vec<usize>,
    network: &'a Network,
    /// `None` if a step may alter the paths of headers that its rules don't match.
    flow: Option<Flow<'a>>,
    /// How many steps have been looked at so far.
    pub looks: usize,
}

/// The steps of a stretch that touch the same headers as one of them.
pub(crate) struct Stretch<'a> {
    pub steps: Vec<&'a Past>,
    part: Part,
    /// A late step that was placed after this time was judged with steps outside the stretch.
    to_us: u64,
}

impl<'a> Mix<'a> {
    pub fn new(engine: &'a Engine, steps: &'a [Past]) -> Self {
        let is_local = steps.iter().all(|past| past.is_local) && !engine.has_rewrites();
        let versions = steps.iter().flat_map(|past| [&past.step, &past.undo]);
        Self {
            steps,
            late: (0..steps.len()).filter(|&index| steps[index].stamp.is_late()).collect(),
            network: engine.network(),
            flow: is_local.then(|| engine.flow(versions)),
            looks: 0,
        }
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
        let Some(flow) = self.flow.as_mut() else { return false };
        let region = flow.region(stretch.part.0, stretch.part.1);
        let stirs = |flow: &Flow, past: &Past| {
            (!past.was_idle || past.stamp.as_of_us() > stretch.to_us)
                && (flow.may_act(region, &past.step) || flow.may_act(region, &past.undo))
        };
        if stirs(flow, own) {
            return false;
        }
        self.looks += stretch.steps.len();
        let starts: Vec<SwitchId> = sites(own, self.network).map(|(site, _)| site).collect();
        let is_below = |flow: &mut Flow, site| {
            starts.iter().any(|&start| start == site || flow.leads(region, start, site))
        };
        let mut writers: HashMap<SwitchId, SwitchId> = HashMap::default();
        for past in &stretch.steps {
            let stirs = stirs(flow, past);
            for (site, writer) in sites(past, self.network) {
                // Two switches' steps on one's states give it versions that were never judged.
                let is_shared = *writers.entry(site).or_insert(writer) != writer;
                if (stirs || is_shared) && (flow.may_deliver(region, site) || is_below(flow, site))
                {
                    return false;
                }
            }
        }
        let several = writers.len() > 1;
        let cyclic: Vec<SwitchId> =
            writers.into_keys().filter(|&site| several && flow.leads(region, site, site)).collect();
        cyclic.iter().enumerate().all(|(index, &site)| {
            let is_mutual =
                |&it: &SwitchId| flow.leads(region, it, site) && flow.leads(region, site, it);
            !(cyclic[..index].iter().any(is_mutual) && is_below(flow, site))
        })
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

/// The switches whose states a step changes, each with the switch that makes the change.
fn sites<'a>(past: &'a Past, network: &'a Network) -> impl Iterator<Item = (SwitchId, SwitchId)> {
    let peers = past.step.ops().filter_map(|(switch, op)| {
        let Op::SetPort { port, .. } = op else { return None };
        let &Port::Link { peer, .. } = network.switch(switch).ports.get(port)? else { return None };
        Some((peer, switch))
    });
    past.step.changes.iter().map(|change| (change.switch, change.switch)).chain(peers)
}
