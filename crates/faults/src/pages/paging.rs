//! What [`Pages`] has to tell the outbox, and those who list the faults.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_ledger::{Base, Head};
use hopcheck_model::{Moment, Name, Network, Position, TrackedFault, Waiver};

use super::{Loss, Pages};
use crate::alerts::Alert;
use crate::register::{Register, id_of, tracked};
use crate::sweep::ListedExcuse;
use crate::waivers::covers;

#[derive(Clone, Default)]
pub struct Paging {
    pub(crate) alerts: Vec<Alert>,
    /// The destinations of what a sweep has listed, and may yet page.
    pub(crate) pending: BTreeSet<String>,
    /// A root cause among those that may only show that an edit has yet to be repeated.
    pub(crate) lacks_an_edit: Option<String>,
    /// One for each id that pages, or will if it lasts.
    faults: BTreeMap<Name, TrackedFault>,
    /// By blind switch, the root causes that are only suspected because of it.
    pub(crate) suspects: BTreeMap<Name, BTreeSet<String>>,
    /// The ids of all the root causes that the alerts speak for.
    told: BTreeSet<Name>,
    /// The base and the position of this leader's last sweep.
    pub swept: Option<(Base, Position)>,
    /// The ids of the root causes that it listed, which are neither expected nor waived.
    listed: BTreeSet<Name>,
    pub too_complex: Vec<String>,
    /// What it excused.
    pub excuses: Vec<ListedExcuse>,
    pub(crate) gap_ms: Option<u64>,
    pub(crate) unsure_ms: Option<u64>,
    /// Nothing that a restore has lost remains to be taken over.
    pub has_inherited: bool,
}

impl Pages {
    pub fn paging(&self, head: &Head) -> Paging {
        let network = head.setup.as_ref().map(|it| &it.network);
        let alerts = self.outages.iter().map(|it| Alert {
            loss: network.and_then(|network| Loss::of(it, self, network)),
            ..it.alert()
        });
        let standing = self.outages.iter().filter(|it| it.mended_at.is_none());
        // An alert keeps its label when another root cause takes over, but a line's id follows its cause.
        let firing = standing.map(|it| TrackedFault {
            id: id_of(&it.sample.fault),
            pages: true,
            ..it.tracked()
        });
        let young = self.samples.iter().filter(|it| it.is_listed);
        let young = young.map(|it| {
            let latest = self.found.get(&id_of(&it.fault)).filter(|_| it.steps.is_empty());
            tracked(latest.unwrap_or(&it.fault), &it.opened, false)
        });
        let mut faults = BTreeMap::<Name, TrackedFault>::new();
        for fault in firing.chain(young) {
            match faults.get_mut(&fault.id) {
                Some(known) => {
                    let known = &mut known.fault.witness.addresses;
                    let listed = BTreeSet::from_iter(known.clone());
                    known.extend(
                        fault.fault.witness.addresses.into_iter().filter(|it| !listed.contains(it)),
                    );
                }
                None => _ = faults.insert(fault.id.clone(), fault),
            }
        }
        let mut suspects = BTreeMap::<_, BTreeSet<_>>::new();
        for sample in &self.samples {
            for switch in &sample.awaited {
                suspects.entry(switch.clone()).or_default().insert(sample.fault.cause.clone());
            }
        }
        let pending = self.samples.iter().filter(|it| it.is_listed);
        let lacking = self.samples.iter().find(|it| it.awaits_an_edit_ms.is_some());
        Paging {
            suspects,
            alerts: alerts.chain(self.alerts_of_missing_vrfs()).collect(),
            pending: pending.flat_map(|it| it.fault.witness.addresses.clone()).collect(),
            lacks_an_edit: lacking.map(|it| it.fault.cause.clone()),
            faults,
            told: self.outages.iter().flat_map(|it| it.causes.iter().cloned()).collect(),
            swept: self.answered.as_ref().map(|it| (it.base, self.debts.swept())),
            listed: self.listed.clone(),
            too_complex: self.too_complex.clone(),
            excuses: self.debts.listed_excuses(),
            gap_ms: self.gap_ms,
            unsure_ms: self.unsure_ms,
            has_inherited: self.inheritance.is_settled(),
        }
    }
}

impl Paging {
    /// Marks those of an audit's faults that page or are waived. After them it puts those that no
    /// audit lists, such as a prefix that is lost everywhere.
    pub fn complete(
        &self,
        mut audited: Vec<TrackedFault>,
        register: &Register,
        in_force: &[Waiver],
        network: &Network,
    ) -> Vec<TrackedFault> {
        let mut others =
            BTreeMap::from_iter(self.ids(register).map(|id| (id, self.faults[id].clone())));
        for fault in &mut audited {
            fault.pages = others.remove(&fault.id).is_some_and(|it| it.pages)
                || self.told.contains(&fault.id);
            let (witness, is_listed) = (&fault.fault.witness, self.listed.contains(&fault.id));
            let header = witness.header.resolve(network);
            let waiver =
                in_force.iter().find(|it| covers([&it.expect].into_iter(), witness, header));
            fault.waiver = waiver.filter(|_| !is_listed).map(|it| it.id.clone());
            fault.expected &= !is_listed;
        }
        audited.extend(others.into_values().map(|it| TrackedFault { beyond_audit: true, ..it }));
        audited
    }

    /// The ids that [`Self::complete`] lists whatever the audit has. The register may know of later repairs.
    pub fn ids<'a>(&'a self, register: &'a Register) -> impl Iterator<Item = &'a Name> {
        let is_later = |at: &Moment| {
            self.swept.is_some_and(|(base, swept)| base == register.base && at.position > swept)
        };
        let cleared = register.cleared.iter().map(|it| &it.tracked);
        let mended = BTreeSet::from_iter(
            cleared.filter(|it| it.cleared.as_ref().is_some_and(is_later)).map(|it| &it.id),
        );
        self.faults.keys().filter(move |id| !mended.contains(id))
    }
}
