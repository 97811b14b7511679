//! The faults of one header, and how many entries each affects. Both take one pass over the network.

use hopcheck_model::{Blast, End, Fault, Header, Key, Scope, Step};

use super::causes::Standing;
use crate::sets::Set;
use crate::store::{Dest, Plane, Side};
use crate::walk::{Analysis, Class, Ending, State, Walker};
use crate::{Audit, Engine, intents};

impl Engine {
    /// The faults that stand in a part of the scope.
    pub fn audit_within(&mut self, part: &Scope) -> Audit {
        self.across_within(&Step::default(), Some(part), super::audit)
    }

    /// The lines that an audit would have if there were no other header. It must be in the scope.
    /// `None` if that is too complex.
    pub fn faults_of(&mut self, header: &Header) -> Option<Vec<Fault>> {
        self.between_steps(|plane, walker| faults_of(plane, walker, header))
    }

    /// How many entries have a path to a fault, for its witness's header.
    pub fn blast(&mut self, fault: &Fault) -> Option<Blast> {
        self.between_steps(|plane, walker| {
            let omissions = walker.nesting.omissions;
            blast(plane, walker, fault)
                .filter(|_| walker.nesting.omissions == omissions && !walker.bdd.exhausted())
        })
    }
}

fn faults_of(plane: &Plane, walker: &mut Walker, header: &Header) -> Option<Vec<Fault>> {
    let Some(class) = class_of(plane, walker, header) else { return Some(Vec::new()) };
    let (standing, mut faults) = (Standing::new(walker, &class), Vec::new());
    for cause in standing.causes(walker).into_keys() {
        walker.bdd.spend(1);
        (!walker.bdd.exhausted()).then_some(())?;
        let witness = standing.witness(&walker.bdd, &cause, *header);
        faults.push(Fault::new(witness, cause.describe(plane.network())));
    }
    faults.extend(intents::faults_of(walker, &class, header));
    let addresses = Class::new(plane, class.id).addresses(&walker.bdd, Set::ALL, header);
    faults.iter_mut().for_each(|fault| fault.witness.addresses = vec![addresses.clone()]);
    (!walker.bdd.exhausted()).then_some(faults)
}

fn blast(plane: &Plane, walker: &mut Walker, fault: &Fault) -> Option<Blast> {
    let (witness, prefixes) = (&fault.witness, fault.prefix_count());
    let (view, header) = (plane.view(Side::After), witness.header.resolve(plane.network())?);
    let class = class_of(plane, walker, &header)?;
    let entries = view.network.switches().flat_map(|(switch, _)| {
        view.entry_ports(switch).map(move |port| State { switch, arrival: port.cloned() })
    });
    if let Some(id) = &witness.intent {
        return Some(Blast { prefixes, ..intents::blast(walker, &class, id, entries)? });
    }
    let roots: Vec<_> = entries.map(|entry| entry.vertex(view)).collect();
    let runs = || roots.chunk_by(|a, b| a == b);
    let analysis = Analysis::new(walker, view, &class, runs().map(|run| run[0]));
    let (graph, path) = (&analysis.graph, witness.paths.last()?);
    let last = view.network.switch_id(&path.hops.last()?.switch)?;
    let leading = if path.end == End::Loop {
        let there = (0..graph.len()).filter(|&it| graph.vertex(it).switch() == Some(last));
        graph.backward(&mut walker.bdd, there.map(|it| (it, analysis.fate(it).looping)), |_| true)
    } else {
        graph.ending_in(&mut walker.bdd, |it: &Ending| it.switch == last && it.end == path.end)
    };
    let mut blast = Blast { prefixes, ..Blast::default() };
    for run in runs() {
        let (root, count) = (graph.id(run[0]), run.len() as u64);
        let is_cut_off = analysis.fate(root).delivered.is_empty();
        // An entry whose paths are all denied is handled consistently.
        if !(leading[root].is_empty() || is_cut_off && path.end == End::Denied) {
            blast.entries += count;
            blast.cut_off += if is_cut_off { count } else { 0 };
        }
    }
    Some(blast)
}

/// `None` if the header's VRF has been removed.
pub(super) fn class_of<'a>(
    plane: &'a Plane,
    walker: &mut Walker,
    header: &Header,
) -> Option<Class<'a>> {
    walker.tidy(&plane.settings);
    walker.bdd.allow(plane.settings.work_limit);
    let class = || Class::over(plane, Dest::host(Key::of(header))).only(header);
    plane.network().has_vrf(header.vrf).then(class)
}
