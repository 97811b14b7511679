//! What [`Pages`] has to tell the outbox, and those who list the faults.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_ledger::{Base, Head};
use hopcheck_model::{Name, Network, Position, TrackedFault, Waiver};

use super::{Loss, Pages};
use crate::alerts::Alert;
use crate::register::{id_of, tracked};
use crate::waivers::covers;

#[derive(Clone, Default)]
pub struct Paging {
    pub(crate) alerts: Vec<Alert>,
    /// By the id of an alert's root cause, the switches on its witnesses' paths.
    pub(crate) switches: BTreeMap<Name, BTreeSet<Name>>,
    /// One for each id that pages, or will if it lasts.
    faults: BTreeMap<Name, TrackedFault>,
    /// The base and the position of this leader's last sweep.
    pub swept: Option<(Base, Position)>,
    /// The ids of the root causes that it listed, which are neither expected nor waived.
    listed: BTreeSet<Name>,
    pub too_complex: Vec<String>,
    pub(crate) gap_ms: Option<u64>,
    /// Nothing that a restore has lost remains to be taken over.
    pub has_inherited: bool,
}

impl Pages {
    pub fn paging(&self, head: &Head) -> Paging {
        let network = head.setup.as_ref().map(|it| &it.network);
        let alerts = self.outages.iter().map(|it| Alert {
            loss: network.and_then(|network| Loss::of(&it.sample, self, network)),
            ..it.alert()
        });
        let firing = self.outages.iter().map(|it| TrackedFault { pages: true, ..it.tracked() });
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
        let mut switches = BTreeMap::<_, BTreeSet<_>>::new();
        for outage in &self.outages {
            let own = outage.sample.fault.witness.hops().map(|it| it.switch.clone());
            switches.entry(outage.id.clone()).or_default().extend(own);
        }
        Paging {
            alerts: alerts.collect(),
            switches,
            faults,
            swept: self.answered.as_ref().map(|it| (it.base, self.debts.swept())),
            listed: self.listed.clone(),
            too_complex: self.too_complex.clone(),
            gap_ms: self.gap_ms,
            has_inherited: self.inherited.is_empty(),
        }
    }
}

impl Paging {
    /// Marks those of an audit's faults that page or are waived. After them it puts those that no
    /// audit lists, such as a prefix that is lost everywhere.
    pub fn complete(
        &self,
        mut audited: Vec<TrackedFault>,
        in_force: &[Waiver],
        network: &Network,
    ) -> Vec<TrackedFault> {
        let mut others = self.faults.clone();
        for fault in &mut audited {
            fault.pages = others.remove(&fault.id).is_some_and(|it| it.pages);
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

    /// The ids that [`Self::complete`] lists whatever the audit has.
    pub fn ids(&self) -> impl Iterator<Item = &Name> {
        self.faults.keys()
    }
}
