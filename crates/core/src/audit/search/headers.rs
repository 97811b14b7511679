//! Finds real headers that have the causes of a cube's packet. Only those are listed.

use hopcheck_model::Header;
use hopcheck_tables::{Budget, Cube, Spent, header_outside};

use super::{Auditor, dest_of};
use crate::audit::survey::Sought;
use crate::audit::{Cause, Causes, Ground};
use crate::pick;

/// Headers that are tried at random, before one is worked out.
const GUESSES: u128 = 3;
/// What it costs to pick a header and list what it shows.
const GUESS_WORK: usize = 64;

impl Auditor<'_> {
    /// Most headers fare as the cube's packet does, and one spares a search of all the exceptions.
    /// Says whether the causes are now known for its own class.
    pub(super) fn guess(&mut self, cube: &Cube, sighted: &[Cause]) -> Result<bool, Spent> {
        let (tables, dest) = (self.reach.graph.tables, dest_of(cube));
        let has_all = |known: &Causes| {
            sighted.iter().all(|it| known.spares(it) || known.has(tables, it, dest))
        };
        self.budget.spend(sighted.len() * 8)?;
        for header in (!has_all(self.known)).then(|| self.guesses(cube)).into_iter().flatten() {
            self.budget.spend(GUESS_WORK)?;
            self.header(&header, cube, sighted)?;
            if has_all(self.known) {
                break;
            }
        }
        Ok(has_all(self.known))
    }

    /// The cube's first header of its own, and then some at random.
    fn guesses(&self, cube: &Cube) -> impl Iterator<Item = Header> + use<> {
        let (tables, Ground { scope, fence, .. }) = (self.reach.graph.tables, self.ground);
        let own = pick::own_part(tables, cube, scope).or_else(|| pick::parts(cube, scope).next());
        let inside = own.and_then(|own| fence.iter().find_map(|it| it.and(&own)));
        let own = inside.filter(|_| self.is_fenced).or(own);
        let mut holes = if self.is_fenced { Vec::new() } else { fence.to_vec() };
        let first =
            own.and_then(|own| header_outside(&own, &mut holes, &mut Budget(20_000)).ok()?);
        let others = (1..=GUESSES).filter_map(move |seed| Some(own?.pick(pick::noise(seed))));
        first.into_iter().chain(others)
    }

    /// One of a cube's own class that lies in no cube that is done.
    pub(super) fn unsearched_header(&mut self, cube: &Cube) -> Result<Option<Header>, Spent> {
        let (layers, Ground { scope, fence, .. }) = (&self.reach.graph.tables.layers, self.ground);
        let mut holes = self.done.overlapping(cube);
        layers.visit_inside(dest_of(cube), |id| {
            holes.push(layers[id].dest.into());
            self.budget.spend(1).map(|()| false)
        })?;
        holes.extend(fence.iter().filter(|_| !self.is_fenced));
        let parts = if self.is_fenced { fence } else { &[Cube::ALL] };
        for part in parts.iter().filter_map(|it| it.and(cube)) {
            if let Some(header) = pick::first_outside(&part, scope, &mut holes, self.budget)? {
                return Ok(Some(header));
            }
        }
        Ok(None)
    }

    /// Lists those of a cube's sightings that one of its headers has, and takes nothing for granted of the fence.
    pub(super) fn header(
        &mut self,
        header: &Header,
        around: &Cube,
        sighted: &[Cause],
    ) -> Result<(), Spent> {
        let (tables, cube) = (self.reach.graph.tables, Cube::from(header));
        let layer = tables.layers.over(cube.dest().expect("a header has a destination"));
        let is_fenced = self.ground.fence.iter().any(|it| it.covers(&cube));
        let survey = self.survey(&cube, layer, is_fenced, Sought::Witnesses(sighted))?;
        survey.record(&mut self.reach, (header, dest_of(around)), self.known);
        Ok(())
    }
}
