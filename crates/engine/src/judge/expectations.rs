//! A step's `expect` entries, by destination, so that no class goes through them all.

use hopcheck_model::{Expect, Family, Kind, Kinds, Match, Name, Prefix, Step, Target};

use crate::sets::{Bdd, Set};
use crate::store::ByPrefix;
use crate::walk::Class;

pub(crate) struct Expectations<'a> {
    by_prefix: ByPrefix<Vec<&'a Expect>>,
    /// The kinds that are expected for every header.
    pub blanket: Kinds,
}

impl<'a> Expectations<'a> {
    pub fn of(step: &'a Step) -> Self {
        let (mut by_prefix, mut blanket) = (ByPrefix::<Vec<_>>::default(), Kinds::empty());
        for expect in step.expectations() {
            let Match { vrf, dst, .. } = expect.matching;
            let roots = [Family::V4, Family::V6].map(Prefix::all);
            let own = dst.map(|dst| dst.enclosing());
            for &dst in own.as_ref().map_or(&roots[..], std::slice::from_ref) {
                by_prefix.edit(Target { vrf, dst }, |all| all.push(expect));
            }
            if expect.matching == Match::ANY {
                blanket |= Kinds::all().those(|kind| kind == expect.kind);
            }
        }
        Self { by_prefix, blanket }
    }

    /// The class's headers for which a finding of this kind, and of this intent, isn't expected.
    pub fn unexpected(&self, bdd: &mut Bdd, class: &Class, kind: Kind, id: Option<&Name>) -> Set {
        let near = self.by_prefix.meeting(class.dest).flat_map(|(_, all)| all);
        let own =
            near.filter(|it| it.kind == kind && it.intent.as_ref().is_none_or(|it| Some(it) == id));
        !class.set_of(bdd, own.map(|it| &it.matching))
    }
}
