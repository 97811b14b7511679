//! Spares the search for a switch's denies the classes that a sweep clears.

use std::collections::BTreeMap;
use std::rc::Rc;

use hopcheck_model::Kind;
use hopcheck_tables::{Cube, Dest, LayerId, Spent};

use super::{Auditor, CubeSearch, dest_of};
use crate::audit::survey::Sought;
use crate::audit::sweeps::Account;
use crate::audit::{Cause, DenialSweeps, Denier, Inquiry, Place};
use crate::sweep::{Classes, Denials, DenySite, SweptClasses};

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
        Some(self.sweeps()?.account(self.reach.graph.tables, self.to_sweep(cube, classes)))
    }

    /// The answer of the narrowest sweep that has been made of a cube, or of a prefix around it.
    pub(super) fn known_denials(&self, search: &CubeSearch) -> Option<Rc<Denials>> {
        let (sweeps, layers) = (self.sweeps()?, &self.reach.graph.tables.layers);
        let own = self.to_sweep(search.cube, search.classes());
        let wider = [*search.cube, self.inquiry.cube].into_iter();
        let wider = wider.chain(layers.outward(search.layer).map(|it| layers[it].dest.into()));
        let mut all = [own].into_iter().chain(wider.map(|it| self.to_sweep(&it, Classes::All)));
        all.find_map(|it| self.denials(&*sweeps.open_account(&it)?))
    }

    pub(super) fn denials(&self, account: &Account) -> Option<Rc<Denials>> {
        self.ground.sweeps?.answer(account, self.reach.graph.tables, self.ground.scope)
    }

    fn to_sweep(&self, cube: &Cube, classes: Classes) -> SweptClasses {
        let trusts_zones = self.inquiry.trusts_zones;
        let parts = if self.is_fenced { self.ground.fence } else { &[Cube::ALL] };
        let cubes = parts.iter().filter_map(|it| it.and(cube)).collect();
        SweptClasses { cubes, is_fenced: self.is_fenced, classes, trusts_zones }
    }

    /// The classes of a cube that a sweep leaves for the inquiry's switch, if it leaves so few.
    pub(super) fn swept(
        &self,
        denials: &Denials,
        cube: &Cube,
        most: usize,
    ) -> Option<BTreeMap<Dest, LayerId>> {
        let tables = self.reach.graph.tables;
        let classes = || self.sought_sites().flat_map(|it| denials.at(it, tables, dest_of(cube)));
        classes()
            .nth(most)
            .is_none()
            .then(|| classes().map(|id| (tables.layers[id].dest, id)).collect())
    }

    fn sought_sites(&self) -> impl Iterator<Item = DenySite> {
        Denier::ALL.map(|it| (self.sites[0].switch, it)).into_iter().filter(|&(switch, denier)| {
            let cause = Cause::Deny(switch, denier);
            !self.listed.contains(&cause) && !self.known.spares(&cause)
        })
    }

    /// Stops seeking the causes that a sweep rules out for all of a cube. Says whether there were any.
    pub(super) fn rule_out(&mut self, denials: &Denials, cube: &Cube) -> bool {
        let (tables, mut sites) = (self.reach.graph.tables, Vec::from_iter(self.sought_sites()));
        sites.retain(|&it| denials.at(it, tables, dest_of(cube)).next().is_none());
        self.listed.extend(sites.iter().map(|&(switch, denier)| Cause::Deny(switch, denier)));
        !sites.is_empty()
    }

    /// Searches just the classes that a sweep leaves, and says so, if that gains anything.
    pub(super) fn by_a_sweep(
        &mut self,
        search: &mut CubeSearch,
        denials: &Denials,
    ) -> Result<bool, Spent> {
        let most = self.ground.sweeps.map_or(0, |it| it.sweeping.most_left);
        let Some(mut left) = self.swept(denials, search.cube, most) else { return Ok(false) };
        let is_own_left = left.values().next() == Some(&search.layer);
        let layers = &self.reach.graph.tables.layers;
        if search.sought == Sought::OwnClass
            || layers.count_inside(dest_of(search.cube), search.layer, 1) == 0
        {
            return Ok(!is_own_left);
        } else if is_own_left {
            left.pop_first();
            self.cube(search.cube, search.layer, Sought::OwnClass)?;
        }
        left.into_values().try_for_each(|id| self.longer(search, id)).map(|()| true)
    }
}
