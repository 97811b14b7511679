//! Spares the search for a switch's denies the classes that a sweep clears.

use std::collections::BTreeMap;
use std::rc::Rc;

use hopcheck_model::Kind;
use hopcheck_tables::{Cube, Dest, LayerId, Spent};

use super::{Auditor, CubeSearch};
use crate::audit::survey::Sought;
use crate::audit::sweeps::Account;
use crate::audit::{DenialSweeps, Inquiry, Place};
use crate::sweep::{Classes, SweptClasses};

impl<'a> Auditor<'a> {
    /// A dead pod may have a mark for each host, and one sweep does for them all.
    pub(super) fn outside_the_fence(&mut self, layer: LayerId) -> Result<(), Spent> {
        let (tables, Inquiry { cube, trusts_zones, .. }) = (self.reach.graph.tables, self.inquiry);
        let (sweeps, before) = (self.sweeps(), self.budget.0);
        let deniers = sweeps.and_then(|it| it.deniers(tables, &cube, trusts_zones));
        if deniers.is_none_or(|it| it.contains(&self.sites[0].switch)) {
            self.cube(&cube, layer, Sought::AllClasses)?;
            if let Some(sweeps) = sweeps
                && let Some(around) = sweeps.account_around(tables, &cube, trusts_zones)
                && around.charge(before - self.budget.0)
            {
                sweeps.answer(&around, tables, self.ground.scope);
            }
        }
        Ok(())
    }

    /// `None` if a sweep says nothing of what is sought.
    fn sweeps(&self) -> Option<&'a DenialSweeps<'a>> {
        let is_of_denies =
            matches!(self.inquiry, Inquiry { kind: Kind::Inconsistent, place: Place::At(_), .. });
        self.ground.sweeps.filter(|_| is_of_denies && !self.is_scouting)
    }

    pub(super) fn account(&self, cube: &Cube, classes: Classes) -> Option<Rc<Account>> {
        let (sweeps, trusts_zones) = (self.sweeps()?, self.inquiry.trusts_zones);
        let parts = if self.is_fenced { self.ground.fence } else { &[Cube::ALL] };
        let cubes = parts.iter().filter_map(|it| it.and(cube)).collect();
        let swept = SweptClasses { cubes, is_fenced: self.is_fenced, classes, trusts_zones };
        Some(sweeps.account(self.reach.graph.tables, swept))
    }

    /// The classes that a sweep leaves for the inquiry's switch, if there is one and it leaves so few.
    pub(super) fn swept(
        &self,
        account: Option<&Account>,
        most: usize,
    ) -> Option<BTreeMap<Dest, LayerId>> {
        let (tables, switch) = (self.reach.graph.tables, self.inquiry.place.switch()?);
        let denials = self.ground.sweeps?.answer(account?, tables, self.ground.scope)?;
        let classes = || denials.at(switch).map(|id| (tables.layers[id].dest, id));
        classes().nth(most).is_none().then(|| classes().collect())
    }

    /// Searches just the classes that a sweep leaves, and says so, if that gains anything.
    pub(super) fn by_a_sweep(
        &mut self,
        search: &mut CubeSearch,
        whole: Option<&Account>,
    ) -> Result<bool, Spent> {
        let most = self.ground.sweeps.map_or(0, |it| it.sweeping.most_left);
        let Some(mut left) = self.swept(whole, most) else { return Ok(false) };
        if left.values().next() == Some(&search.layer) {
            if left.len() == 1 {
                return Ok(false);
            }
            left.pop_first();
            self.cube(search.cube, search.layer, Sought::OwnClass)?;
        }
        left.into_values().try_for_each(|id| self.longer(search, id)).map(|()| true)
    }
}
