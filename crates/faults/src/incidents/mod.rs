//! Groups faults into incidents, by what caused them and when.
//!
//! It only names and orders what others have found. No alert begins, ends or waits because of it. In
//! doubt it keeps faults apart, since that costs a second notification and hides nothing.

mod cut_offs;
mod naming;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hopcheck_model::Waiver;
use hopcheck_model::{
    Incident, LabelSet, MaintenanceWindow, Name, Network, Parts, Position, Prefix, TrackedFault,
};

pub use self::cut_offs::{CutOff, CutOffs, DownPorts};
use crate::probes::listed_prefixes;

/// What begins this close in time may have one cause. Routing converges within it.
const NEAR_MS: u64 = 60_000;
/// An incident lists so many of its switches, and of its faults.
const MOST_LISTED: usize = 100;

/// All that incidents follow from, beside the faults.
#[derive(Clone, Debug, Default)]
pub struct Grouping {
    pub network: Arc<Network>,
    pub cut_offs: Arc<CutOffs>,
    /// By switch.
    pub labels: Arc<BTreeMap<Name, LabelSet>>,
}

/// An incident, with all that is in it.
pub struct Group<'a> {
    pub incident: Incident,
    pub faults: Vec<&'a TrackedFault>,
    pub cut_off: Option<&'a CutOff>,
}

fn id_of(first: &str, position: Position) -> Name {
    format!("{:016x}", xxhash_rust::xxh3::xxh3_64_with_seed(first.as_bytes(), position.0)).into()
}

/// Takes the faults that have opened in a maintenance window, and whose alerts it holds back, for waived.
pub fn waive_maintenance(faults: &mut [TrackedFault], windows: &[Waiver]) {
    for TrackedFault { fault, opened, pages, waiver, .. } in faults {
        let holds = |own: &&Waiver| {
            let Some(window) = own.window().filter(|_| opened.position > own.after) else {
                return false;
            };
            let by = opened.switch.as_ref().filter(|_| !opened.or_before && !opened.unsure);
            let mut listed = listed_prefixes(&fault.witness).peekable();
            by.is_some_and(|it| window.switches.contains(it))
                || fault.prefixes.is_none()
                    && listed.peek().is_some()
                    && listed.all(|it| window.has_subnet(&fault.witness.header.vrf, it))
        };
        if let Some(own) = windows.iter().find(holds) {
            (*pages, *waiver) = (false, Some(own.id.clone()));
        }
    }
}

impl Grouping {
    /// Each fault is in just one. Those that aren't expected come first, and then what is cut off, the
    /// largest first. Those of the base come last. `windows` are the open ones.
    pub fn groups<'a>(
        &'a self,
        faults: &'a [TrackedFault],
        windows: &[Arc<MaintenanceWindow>],
    ) -> Vec<Group<'a>> {
        let cut_offs = &self.cut_offs.all;
        let (mut caused, mut others) = (vec![Vec::new(); cut_offs.len()], Vec::new());
        for fault in faults {
            let switch = self.switch_of(fault);
            match cut_offs.iter().position(|it| it.has_caused(fault, switch)) {
                Some(index) => caused[index].push(fault),
                None => others.push(fault),
            }
        }
        let cut = cut_offs.iter().zip(caused).map(|(own, all)| self.of_cut_off(own, all, windows));
        let mut groups = Vec::from_iter(cut);
        groups.extend(by_cause(others).into_iter().map(|it| self.of_faults(it)));
        groups.sort_by_key(|Group { incident: it, .. }| {
            let is_old = it.since.position == Position(0);
            let is_cut_off = it.cut_off_count > 0 && (it.entries > Some(0) || it.fault_count > 0);
            let harm = it.prefixes.unwrap_or(0).max(1).saturating_mul(it.entries.unwrap_or(0));
            let switches = if is_cut_off { it.cut_off_count } else { 0 };
            (it.expected, is_old, Reverse((switches, it.fault_count > 0, harm)), it.since.position)
        });
        groups
    }

    /// The switch whose rule is blamed.
    pub fn switch_of(&self, fault: &TrackedFault) -> Option<&Name> {
        let blame = fault.fault.witness.blame.as_deref()?;
        // A name may have spaces.
        let mut names = blame.rmatch_indices(' ').map(|it| &blame[..it.0]);
        names.find_map(|it| self.network.switch_id(it)).map(|it| self.network.switch_name(it))
    }

    fn of_cut_off<'a>(
        &self,
        own: &'a CutOff,
        faults: Vec<&'a TrackedFault>,
        windows: &[Arc<MaintenanceWindow>],
    ) -> Group<'a> {
        let switches = own.switches.iter().filter_map(|it| self.network.switch_id(it));
        let switches = switches.map(|it| self.network.switch(it));
        let entries = switches.map(|it| it.edge_ports().count() + usize::from(!it.transit));
        let is_worked_on = |name| windows.iter().any(|it| it.switches.contains(name));
        let of_faults = with_faults(&faults);
        let incident = Incident {
            id: own.id.clone(),
            summary: self.say_cut_off(&own.switches),
            since: own.since.clone(),
            cut_off: own.switches.iter().take(MOST_LISTED).cloned().collect(),
            cut_off_count: own.switches.len() as u64,
            labels: self.shared_labels(&own.switches),
            prefixes: own.has_subnets.then_some(own.subnets.len() as u64),
            entries: Some(entries.sum::<usize>() as u64),
            expected: of_faults.expected
                || !of_faults.pages && own.switches.iter().all(is_worked_on),
            ..of_faults
        };
        Group { incident, faults, cut_off: Some(own) }
    }

    /// `faults` has the earliest first.
    fn of_faults<'a>(&self, faults: Vec<&'a TrackedFault>) -> Group<'a> {
        let first = faults[0];
        let is_old = first.opened.position == Position(0);
        let listed = faults.iter().flat_map(|it| &it.fault.witness.addresses);
        let widest = faults.iter().map(|it| it.fault.prefix_count()).max().unwrap_or(0);
        let switches = faults.iter().map(|it| self.switch_of(it));
        let incident = Incident {
            id: id_of(if is_old { "" } else { &first.id }, first.opened.position),
            // The base's have nothing else in common.
            summary: if is_old && faults.len() > 1 {
                "several faults stand".into()
            } else {
                first.fault.cause.clone()
            },
            since: first.opened.clone(),
            labels: (switches.collect::<Option<Vec<_>>>())
                .map_or_else(LabelSet::new, |it| self.shared_labels(it)),
            prefixes: Some(widest.max(BTreeSet::from_iter(listed).len() as u64)),
            entries: faults.iter().filter_map(|it| Some(it.blast?.entries)).max(),
            ..with_faults(&faults)
        };
        Group { incident, faults, cut_off: None }
    }
}

fn with_faults(faults: &[&TrackedFault]) -> Incident {
    let mut ranked = faults.to_vec();
    ranked.sort_by_key(|it| Reverse(it.blast.map(|blast| blast.rank())));
    let is_accepted = |it: &&TrackedFault| !it.pages && (it.expected || it.waiver.is_some());
    Incident {
        faults: ranked.iter().take(MOST_LISTED).map(|it| it.id.clone()).collect(),
        fault_count: faults.len() as u64,
        pages: faults.iter().any(|it| it.pages),
        expected: !faults.is_empty() && faults.iter().all(is_accepted),
        ..Incident::default()
    }
}

impl CutOff {
    /// Whether the fault came with one of its steps or, not long before them or later, is on one of its
    /// switches or only about their subnets.
    fn has_caused(
        &self,
        TrackedFault { fault, opened, .. }: &TrackedFault,
        at: Option<&Name>,
    ) -> bool {
        // An aggregate around a subnet has no way left either, but a default route may have.
        let is_theirs =
            |dst: Prefix| dst.length() > 0 && self.subnets.iter().any(|it| it.overlaps(dst));
        let mut listed = listed_prefixes(&fault.witness).peekable();
        let is_late_enough = match (opened.position.0, self.since.position.0) {
            (_, 0) => true,
            (0, _) => false,
            _ => opened.unix_ms + NEAR_MS >= self.since.unix_ms,
        };
        opened.position > Position(0) && !opened.or_before && self.steps.contains(&opened.position)
            || is_late_enough
                && (at.is_some_and(|it| self.switches.contains(it))
                    || listed.peek().is_some() && listed.all(is_theirs))
    }
}

/// Joins the faults of one step, and those that have a destination in common and opened at about the same time.
fn by_cause(mut faults: Vec<&TrackedFault>) -> Vec<Vec<&TrackedFault>> {
    faults.sort_by_key(|it| (it.opened.position, &it.id));
    let (mut pairs, mut last_with) = (Vec::new(), BTreeMap::new());
    for (index, TrackedFault { fault, opened, .. }) in faults.iter().copied().enumerate() {
        if index > 0 && !opened.or_before && faults[index - 1].opened.position == opened.position {
            pairs.push([index - 1, index]);
        }
        for dst in fault.witness.addresses.iter().filter(|_| opened.position > Position(0)) {
            let last = last_with.insert((&fault.witness.header.vrf, dst), index);
            let near =
                last.filter(|&it| faults[it].opened.unix_ms.abs_diff(opened.unix_ms) <= NEAR_MS);
            pairs.extend(near.map(|it| [it, index]));
        }
    }
    let members = Parts::of(faults.len(), pairs).members();
    members.iter().map(|all| all.iter().map(|&it| faults[it]).collect()).collect()
}
