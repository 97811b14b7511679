//! Chooses real headers.

use hopcheck_model::{Header, Prefix, Scope};
use hopcheck_tables::{Budget, Cube, Dest, Spent, Tables, header_outside};

/// The parts of a cube that lie in a scope.
pub(crate) fn parts<'a>(cube: &'a Cube, scope: &'a Scope) -> impl Iterator<Item = Cube> + 'a {
    let dest = cube.dest().expect("a suspect has one VRF and one family");
    let pieces = scope.within(dest.range()).flat_map(move |range| dest.pieces(range));
    pieces.filter_map(|piece| cube.and(&piece.into()))
}

/// The first header of a cube that is in the scope and in none of the holes.
pub(crate) fn first_outside(
    cube: &Cube,
    scope: &Scope,
    holes: &mut [Cube],
    budget: &mut Budget,
) -> Result<Option<Header>, Spent> {
    parts(cube, scope).find_map(|part| header_outside(&part, holes, budget).transpose()).transpose()
}

/// A part of a cube with just one destination, which lies in no longer prefix than the cube's own.
pub(crate) fn own_part(tables: &Tables, cube: &Cube, scope: &Scope) -> Option<Cube> {
    let dest = cube.dest()?;
    scope.within(dest.range()).find_map(|range| {
        let dst =
            tables.layers.own_address(dest, range.first.dst).filter(|&it| it <= range.last.dst)?;
        cube.and(&Dest { prefix: Prefix::host(dest.family(), dst), ..dest }.into())
    })
}

/// Whether longer prefixes hold all of a prefix's addresses that are in the scope.
pub(crate) fn is_filled(tables: &Tables, dest: Dest, scope: &Scope) -> bool {
    own_part(tables, &dest.into(), scope).is_none()
}

/// Arbitrary numbers that depend only on the seed.
pub(crate) fn noise(mut seed: u128) -> impl FnMut() -> u128 {
    move || {
        seed = seed
            .wrapping_mul(0x2360_ed05_1fc6_5da4_4385_df64_9fcc_f645)
            .wrapping_add(0x9e37_79b9_7f4a_7c15);
        seed ^ seed >> 64
    }
}
