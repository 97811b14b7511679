//! The rules that the model can't express, on both sides of the open step.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use hopcheck_model::{Name, Op, SwitchId, Unmodelled};
use hopcheck_tables::{Cube, Shared};
use imbl::OrdMap;

use super::Side;
use super::outdated::Part;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Id {
    Declared(Name),
    /// One of the rules for the premises that are broken at a place.
    Broken(Part, usize),
}

type ById = Shared<BTreeMap<Id, Arc<Unmodelled>>>;
type ByCube = Vec<(Cube, Vec<SwitchId>)>;

#[derive(Clone, Default)]
pub(crate) struct UnmodelledRules {
    /// Only the switches that have any.
    after: OrdMap<SwitchId, ById>,
    /// Only the switches whose rules the open step changed.
    before: BTreeMap<SwitchId, ById>,
    /// The rules that went or changed, as they were.
    gone: Vec<(SwitchId, Arc<Unmodelled>)>,
    /// Whichever snapshot first needs it makes it for all that have the same rules.
    by_cube: Arc<OnceLock<ByCube>>,
}

impl UnmodelledRules {
    /// Whether there is none on either side.
    pub fn is_empty(&self) -> bool {
        self.after.is_empty() && self.before.is_empty()
    }

    /// Whether the open step put one in, took one out or changed one.
    pub fn have_changed(&self) -> bool {
        !self.before.is_empty()
    }

    pub(super) fn changed(&self) -> impl Iterator<Item = SwitchId> {
        self.before.keys().copied()
    }

    pub fn switch_count(&self) -> usize {
        self.after.len()
    }

    /// Whether the switch has any after the open step.
    pub fn has(&self, switch: SwitchId) -> bool {
        self.after.contains_key(&switch)
    }

    pub fn on(&self, side: Side, switch: SwitchId) -> impl Iterator<Item = &Arc<Unmodelled>> {
        let before = self.before.get(&switch).filter(|_| side == Side::Before);
        before.or_else(|| self.after.get(&switch)).into_iter().flat_map(|it| it.values())
    }

    /// Those of either side.
    pub fn iter(&self) -> impl Iterator<Item = (SwitchId, &Unmodelled)> {
        let standing =
            self.after.iter().flat_map(|(&at, own)| own.values().map(move |it| (at, it)));
        standing.chain(self.gone.iter().map(|(at, it)| (*at, it))).map(|(at, it)| (at, &**it))
    }

    /// What those match, each with the switches that have a rule for it, sorted.
    pub fn by_cube(&self) -> &[(Cube, Vec<SwitchId>)] {
        self.by_cube.get_or_init(|| {
            let all = self.iter().filter_map(|(at, it)| Some((Cube::of(&it.matching)?, at)));
            let mut all = Vec::from_iter(all);
            all.sort_unstable();
            let alike = all.chunk_by(|a, b| a.0 == b.0);
            alike.map(|own| (own[0].0, own.iter().map(|it| it.1).collect())).collect()
        })
    }

    /// The operation that leaves an id as it is now.
    pub(super) fn restoring(&self, switch: SwitchId, id: &Name) -> Op {
        let rule = self.get(switch, &Id::Declared(id.clone())).cloned();
        rule.map_or_else(|| Op::DeleteUnmodelled { id: id.clone() }, Op::SetUnmodelled)
    }

    /// Passes over operations on anything else.
    #[inline]
    pub(super) fn apply(&mut self, switch: SwitchId, op: &Op) {
        match op {
            Op::SetUnmodelled(rule) => self.put(switch, &Id::Declared(rule.id.clone()), Some(rule)),
            Op::DeleteUnmodelled { id } => self.put(switch, &Id::Declared(id.clone()), None),
            Op::Clear => {
                let ids =
                    Vec::from_iter(self.declared(switch).map(|it| Id::Declared(it.id.clone())));
                ids.iter().for_each(|id| self.put(switch, id, None));
            }
            _ => {}
        }
    }

    pub(super) fn close(&mut self) {
        if self.have_changed() {
            (self.before, self.gone, self.by_cube) = Default::default();
        }
    }

    pub(super) fn get(&self, switch: SwitchId, id: &Id) -> Option<&Arc<Unmodelled>> {
        self.after.get(&switch)?.get(id)
    }

    pub fn declared(&self, switch: SwitchId) -> impl Iterator<Item = &Arc<Unmodelled>> {
        let own = self.after.get(&switch).into_iter().flat_map(|it| it.iter());
        own.take_while(|it| matches!(it.0, Id::Declared(_))).map(|it| it.1)
    }

    pub(super) fn put(&mut self, switch: SwitchId, id: &Id, new: Option<&Arc<Unmodelled>>) {
        if self.get(switch, id) == new {
            return;
        }
        self.by_cube = Arc::default();
        let own = self.after.entry(switch).or_default();
        self.before.entry(switch).or_insert_with(|| own.clone());
        let old = match new {
            Some(rule) => own.insert(id.clone(), rule.clone()),
            None => own.remove(id),
        };
        if own.is_empty() {
            self.after.remove(&switch);
        }
        self.gone.extend(old.map(|rule| (switch, rule)));
    }
}
