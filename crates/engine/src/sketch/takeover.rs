//! The routes by which most of some leaves take over from the prefix around them.

use hopcheck_model::SwitchId;

use super::kin::count;
use super::{Digests, Variant};
use crate::store::{Cell, Rule};

/// Routes that a group of leaves have in common.
pub(crate) struct Takeover {
    pub(super) exits: Vec<SwitchId>,
    /// Open routes, such as the one that a moved host leaves at its old switch.
    pub detours: Vec<Rule>,
    fenced: bool,
}

impl Takeover {
    pub(super) fn of_most(digests: &Digests, voters: &[Cell]) -> Self {
        let (count, mut fenced) = (count(voters), 0);
        let (mut exits, mut open) = (Vec::new(), Vec::new());
        for cell in voters {
            let digest = digests.get(cell.block);
            let shared = digest
                .exits
                .iter()
                .map(|exit| (exit.switch, (exit.leaves & cell.mask).count_ones()));
            exits.extend(shared.filter(|&(_, votes)| votes > 0));

            let routes =
                digest.open.iter().filter(|route| route.stays && cell.mask >> route.slot & 1 == 1);
            open.extend(
                routes.map(|route| (Rule { switch: route.switch, action: route.action }, 1)),
            );
            fenced += (cell.mask & digest.fenced).count_ones();
        }
        Self {
            exits: majority(&mut exits, count),
            detours: majority(&mut open, count),
            fenced: fenced * 2 > count,
        }
    }

    pub fn variant(&self) -> Variant<'_> {
        Variant {
            exits: &self.exits,
            detours: &self.detours,
            fenced: self.fenced,
            ..Variant::default()
        }
    }
}

/// Those with more than half of `count` votes.
fn majority<T: Copy + Ord>(votes: &mut [(T, u32)], count: u32) -> Vec<T> {
    votes.sort_unstable();
    let tallies = votes.chunk_by(|a, b| a.0 == b.0);
    tallies
        .filter(|tally| tally.iter().map(|&(_, votes)| votes).sum::<u32>() * 2 > count)
        .map(|tally| tally[0].0)
        .collect()
}
