//! Steps that name a port which the network lacks. Each waits until its switches' tables have been
//! read, and is refused if they don't know the port either. So is one that sends traffic out of a
//! management port, or deletes a filter that a device lacks. Those are told by the [`Inventory`].

use std::collections::BTreeSet;
use std::sync::Arc;

use hopcheck_model::json::Malformed;
use hopcheck_model::{Inventory, Network, Op, Seq, Step, SwitchId, UnknownPorts};
use hopcheck_order::Obstacle;
use smallvec::{SmallVec, smallvec};

use crate::candidate::Candidate;
use crate::numbering::Ahead;
use crate::{Action, Asker, Gate, Lookup, Moment, View};

pub struct DryRun<T> {
    pub asker: Asker<T>,
    pub step: Step,
    pub atomic: bool,
    pub asked: Moment,
    /// The one after the step's edits.
    pub network: Arc<Network>,
}

enum Proposal<T> {
    Gated(Box<Candidate<T>>),
    DryRun(Box<DryRun<T>>),
}

/// One reading of the tables is under way at a time, and serves all that waited for it.
pub struct PortChecks<T> {
    waiting: Vec<(Proposal<T>, UnknownPorts)>,
    asked: Vec<(Proposal<T>, UnknownPorts)>,
    inventory: Inventory,
    /// Until it has been read, what the steps that this gate saw placed do to it.
    unlearned: Vec<(SwitchId, Op)>,
    reading: Reading,
    is_asking: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Reading {
    Due,
    Asked,
    Done,
}

impl<T> PortChecks<T> {
    pub fn new() -> Self {
        let (waiting, asked, inventory, unlearned) = Default::default();
        Self { waiting, asked, inventory, unlearned, reading: Reading::Due, is_asking: false }
    }

    pub fn forget_inventory(&mut self) {
        (self.inventory, self.unlearned) = Default::default();
        self.reading = Reading::Due;
    }

    pub fn handle_placed(&mut self, step: &Step) {
        for (switch, op) in step.ops().filter(|(_, op)| Inventory::is_set_by(op)) {
            match self.reading {
                Reading::Done => self.inventory.learn(switch, op),
                _ => self.unlearned.push((switch, op.clone())),
            }
        }
    }

    /// Whether the candidate agrees with the inventory, as of the last step placed.
    pub fn allows(&self, candidate: &Candidate<T>, view: &View<T>) -> bool {
        let network = candidate.network(view);
        self.inventory_for(&candidate.step, network).is_none_or(|mut inventory| {
            candidate.changes().iter().all(|it| inventory.check(it, network).is_ok())
        })
    }

    /// As much of it as is needed to check the step, if any is.
    fn inventory_for(&self, step: &Step, network: &Network) -> Option<Inventory> {
        needs_inventory(step, network).then(|| self.inventory.for_step(step))
    }

    pub fn are_narrowed_by(&self, step: &Step) -> bool {
        self.inventory.is_narrowed_by(step)
    }

    /// Whether the inventory has yet to be read, or forbids it and may be altered by one that is ahead.
    pub fn must_wait(&self, candidate: &Candidate<T>, ahead: &Ahead, view: &View<T>) -> bool {
        self.lacks_inventory(&candidate.step, candidate.network(view))
            || candidate.seqs().any(|(switch, _)| ahead.seqs.contains_key(&switch))
                && !self.allows(candidate, view)
    }

    fn lacks_inventory(&self, step: &Step, network: &Network) -> bool {
        self.reading != Reading::Done && needs_inventory(step, network)
    }

    pub fn candidates(&mut self) -> impl Iterator<Item = &mut Candidate<T>> {
        self.waiting.iter_mut().chain(&mut self.asked).filter_map(|(proposal, _)| match proposal {
            Proposal::Gated(candidate) => Some(&mut **candidate),
            Proposal::DryRun(_) => None,
        })
    }
}

fn needs_inventory(step: &Step, network: &Network) -> bool {
    step.changes.iter().any(|it| Inventory::bears_on(it, network))
}

impl<T: Clone> Gate<T> {
    /// Gives back a candidate that could be placed, if all its ports are known. If it has to
    /// wait, its `seq`s are added to `aside`.
    pub(crate) fn check_ports(
        &mut self,
        candidate: Candidate<T>,
        aside: &mut BTreeSet<(SwitchId, Seq)>,
        view: &View<T>,
    ) -> Option<Candidate<T>> {
        let network = candidate.network(view);
        let mut unknown = UnknownPorts::of(candidate.changes(), network);
        if !unknown.is_empty() && candidate.unknown_ports.is_none() {
            aside.extend(candidate.seqs());
            self.queue.order.begin_wait(&candidate);
            self.port_checks.waiting.push((Proposal::Gated(candidate.into()), unknown));
            return None;
        }
        candidate.unknown_ports.iter().for_each(|read| unknown.keep(read));
        let inventory =
            self.port_checks.inventory_for(&candidate.step, network).unwrap_or_default();
        let Err(typo) = self.check_step(&candidate.step, (unknown, inventory), network, view)
        else {
            return Some(candidate);
        };
        self.refuse(candidate, typo, view);
        None
    }

    pub(crate) fn check_dry_run(&mut self, run: DryRun<T>, view: &View<T>) {
        let unknown = UnknownPorts::of(&run.step.changes, &run.network);
        if unknown.is_empty() && !self.port_checks.lacks_inventory(&run.step, &run.network) {
            self.start_without_typos(run, unknown, view);
        } else {
            self.port_checks.waiting.push((Proposal::DryRun(run.into()), unknown));
        }
    }

    /// Has the tables read for those whose switches' earlier changes are all decided.
    pub(crate) fn ask_for_ports(&mut self, view: &View<T>) {
        let PortChecks { waiting, asked, reading, is_asking, .. } = &mut self.port_checks;
        // The inventory is read ahead, so that no proposal has to wait for it.
        let wants_inventory = *reading != Reading::Done;
        if waiting.is_empty() && !wants_inventory || *is_asking || !view.can_place {
            return;
        }
        let in_line = self.line.entries.iter().flat_map(|entry| entry.candidate.seqs());
        let busy: BTreeSet<_> = in_line.map(|(switch, _)| switch).collect();
        let is_due = |(proposal, _): &mut (Proposal<T>, _)| match proposal {
            Proposal::Gated(it) => it.seqs().all(|(switch, _)| !busy.contains(&switch)),
            Proposal::DryRun(_) => true,
        };
        let (mut all, mut again) = (UnknownPorts::default(), Vec::new());
        for (proposal, unknown) in waiting.extract_if(.., is_due) {
            match proposal {
                // One that it counted on has left the line.
                Proposal::Gated(it)
                    if matches!(
                        view.sequencer.can_place(it.changes()),
                        Err((_, Obstacle::Waits(_)))
                    ) =>
                {
                    again.push(*it);
                }
                proposal => {
                    all.add(&unknown);
                    asked.push((proposal, unknown));
                }
            }
        }
        if wants_inventory || !asked.is_empty() {
            *is_asking = true;
            *reading = if wants_inventory { Reading::Asked } else { Reading::Done };
            self.out.actions.push(Action::LookUp(Lookup::Ports { unknown: all, wants_inventory }));
        }
        self.queue.put_back(again);
    }

    /// `read` begins with those that the tables don't know. Without it, they couldn't be read just then.
    pub(crate) fn finish_port_checks(
        &mut self,
        read: Option<(UnknownPorts, Inventory)>,
        view: &View<T>,
    ) {
        self.port_checks.is_asking = false;
        let asked = std::mem::take(&mut self.port_checks.asked);
        // One that began before the base was replaced is void.
        let read = read.filter(|_| self.port_checks.reading != Reading::Due);
        let Some((left, inventory)) = read else { return self.port_checks.waiting.extend(asked) };
        let PortChecks { inventory: known, unlearned, reading, .. } = &mut self.port_checks;
        if std::mem::replace(reading, Reading::Done) == Reading::Asked {
            // The reading may have some of these steps, and learning one twice does no harm.
            *known = inventory;
            std::mem::take(unlearned).iter().for_each(|(switch, op)| known.learn(*switch, op));
        }
        let mut again = Vec::new();
        for (proposal, mut unknown) in asked {
            unknown.keep(&left);
            match proposal {
                Proposal::Gated(it) => {
                    again.push(Candidate { unknown_ports: Some(unknown.into()), ..*it });
                }
                Proposal::DryRun(run) => self.start_without_typos(*run, unknown, view),
            }
        }
        self.queue.put_back(again);
    }

    fn start_without_typos(&mut self, run: DryRun<T>, mut unknown: UnknownPorts, view: &View<T>) {
        let DryRun { asker, mut step, atomic, asked, network } = run;
        let mut inventory = self.port_checks.inventory.for_step(&step);
        let (Asker::Changes(tags), false) = (&asker, atomic) else {
            return match self.check_step(&step, (unknown, inventory), &network, view) {
                Ok(()) => self.dry_runs.start(asker, step, atomic, (asked, network), view),
                Err(typo) => self.out.refuse(asker, typo),
            };
        };
        let mut kept = SmallVec::new();
        for (tag, change) in tags.iter().cloned().zip(std::mem::take(&mut step.changes)) {
            let checked = self.pending.check(&change, view);
            let checked = checked.and_then(|()| inventory.check(&change, &network));
            match checked.and_then(|()| unknown.check(&change, &network)) {
                Ok(()) => {
                    kept.push(tag);
                    step.changes.push(change);
                }
                Err(typo) => self.out.refuse(Asker::Changes(smallvec![tag]), typo),
            }
        }
        if !kept.is_empty() {
            self.dry_runs.start(Asker::Changes(kept), step, atomic, (asked, network), view);
        }
    }

    fn check_step(
        &self,
        step: &Step,
        (mut unknown, mut inventory): (UnknownPorts, Inventory),
        network: &Network,
        view: &View<T>,
    ) -> Result<(), Malformed> {
        step.changes.iter().try_for_each(|change| {
            self.pending.check(change, view)?;
            unknown.check(change, network).and_then(|()| inventory.check(change, network))
        })
    }
}
