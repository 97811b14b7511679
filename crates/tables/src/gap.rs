//! Finds a header in a cube that lies in none of some others.

use hopcheck_model::{Family, Header, Interval};

use crate::Cube;

const CUTS_ALONG_A_HOLE: u32 = 16;

/// How much more work a search may do. It counts steps, never time, so that an answer depends only
/// on the tables.
#[derive(Clone, Copy, Debug)]
pub struct Budget(pub u64);

/// A [`Budget`] has run out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spent;

impl Budget {
    #[inline]
    pub fn spend(&mut self, steps: usize) -> Result<(), Spent> {
        let left = self.0.checked_sub(steps as u64);
        self.0 = left.unwrap_or(0);
        left.map(drop).ok_or(Spent)
    }
}

/// A header of `cube` outside all the `holes`, which it reorders. It prefers low values. If `cube`
/// leaves the VRF open, the header's may be one that the network lacks.
pub fn header_outside(
    cube: &Cube,
    holes: &mut [Cube],
    budget: &mut Budget,
) -> Result<Option<Header>, Spent> {
    search(cube, holes, budget, CUTS_ALONG_A_HOLE)
}

/// Once `cuts` more ranges have been cut along a hole, each further cut halves the holes that end in its
/// range. So the depth is bounded by the bits of a header, however many holes there are.
fn search(
    cube: &Cube,
    holes: &mut [Cube],
    budget: &mut Budget,
    cuts: u32,
) -> Result<Option<Header>, Spent> {
    budget.spend(holes.len() + 1)?;
    let mut count = 0;
    for place in 0..holes.len() {
        if holes[place].overlaps(cube) {
            if holes[place].covers(cube) {
                return Ok(None);
            }
            holes.swap(count, place);
            count += 1;
        }
    }
    let (holes, least) = (&mut holes[..count], cube.least());
    if cube.vrf().is_none() && holes.iter().any(|hole| hole.vrf().is_some()) {
        // No hole names this VRF, so it has every header that any other has.
        return search(&Cube { vrf: u32::MAX - 1, ..*cube }, holes, budget, cuts);
    }
    // Cutting along the widest hole soonest leaves a half that is wholly inside one.
    let in_the_way = holes.iter().filter(|hole| hole.holds(&least));
    let Some(hole) = in_the_way.min_by_key(|hole| cuts_needed(cube, hole)) else {
        return Ok(Some(least));
    };
    let [mut outside, mut rest] = halves(cube, hole);
    let field = (0..4).find(|&field| rest.ranges[field] != cube.ranges[field]);
    if let Some(field) = field.filter(|_| cuts == 0) {
        let ends = holes.iter().map(|it| it.ranges[field].last);
        let mut ends = Vec::from_iter(ends.filter(|&it| it < cube.ranges[field].last));
        let middle = ends.len() / 2;
        let last = *ends.select_nth_unstable(middle).1;
        (rest.ranges[field].last, outside.ranges[field].first) = (last, last + 1);
    }
    let cuts = cuts.saturating_sub(field.is_some().into());
    match search(&outside, holes, budget, cuts)? {
        None => search(&rest, holes, budget, cuts),
        found => Ok(found),
    }
}

fn cuts_needed(cube: &Cube, hole: &Cube) -> u32 {
    let ranges = cube.ranges.iter().zip(hole.ranges);
    (hole.dst_mask & !cube.dst_mask).count_ones()
        + (hole.src_mask & !cube.src_mask).count_ones()
        + ranges.filter(|(own, it)| it.last < own.last).count() as u32
}

/// Cuts the cube into a part outside the hole, and the rest. The hole has the cube's least header,
/// and doesn't cover it.
fn halves(cube: &Cube, hole: &Cube) -> [Cube; 2] {
    let [mut outside, mut rest] = [*cube; 2];
    let field = (0..4).find(|&field| hole.ranges[field].last < cube.ranges[field].last);
    if cube.families & !hole.families != 0 {
        (outside.families, rest.families) = (1 << Family::V6 as u8, 1 << Family::V4 as u8);
    } else if let Some(field) = field {
        let (own, last) = (cube.ranges[field], hole.ranges[field].last);
        outside.ranges[field] = Interval::new(last + 1, own.last);
        rest.ranges[field] = Interval::new(own.first, last);
    } else if let bit @ 1.. = first_bit(hole.dst_mask & !cube.dst_mask) {
        (outside.dst_mask, rest.dst_mask) = (cube.dst_mask | bit, cube.dst_mask | bit);
        outside.dst |= bit;
    } else {
        let bit = first_bit(hole.src_mask & !cube.src_mask);
        (outside.src_mask, rest.src_mask) = (cube.src_mask | bit, cube.src_mask | bit);
        outside.src |= bit;
    }
    [outside, rest]
}

fn first_bit(mask: u128) -> u128 {
    mask.checked_ilog2().map_or(0, |place| 1 << place)
}
