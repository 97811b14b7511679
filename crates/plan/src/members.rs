//! Some changes, by the headers that they touch. One aggregate can tie a whole table's changes into one part, so
//! none may be held against all the others.

use std::collections::BTreeSet;

use hopcheck_model::{Footprint, Prefix, VrfId};

#[derive(Default)]
pub struct Members {
    /// In the order of their joining. The rest name them by their places here.
    pub all: Vec<usize>,
    broad: Vec<usize>,
    /// A prefix sorts right before those inside it.
    routes: BTreeSet<(VrfId, Prefix, usize)>,
    lengths: BTreeSet<u8>,
}

impl Members {
    pub fn add(&mut self, change: usize, footprint: &Footprint) {
        let place = self.all.len();
        self.all.push(change);
        let Footprint::Routes(routes) = footprint else { return self.broad.push(place) };
        self.routes.extend(routes.iter().map(|&(vrf, dst)| (vrf, dst, place)));
        self.lengths.extend(routes.iter().map(|it| it.1.length()));
    }

    /// Those that touch some of the same headers, in order. `None` if they are more than `most`.
    pub fn overlapping(&self, footprint: &Footprint, most: usize) -> Option<Vec<usize>> {
        let Footprint::Routes(routes) = footprint else {
            return (self.all.len() <= most).then(|| self.all.clone());
        };
        let near = routes.iter().flat_map(|&(vrf, dst)| {
            let from = move |first| self.routes.range((vrf, first, 0)..);
            let around = self.lengths.range(..dst.length()).flat_map(move |&length| {
                let own = Prefix::new(dst.family(), dst.bits(), length);
                from(own).take_while(move |it| (it.0, it.1) == (vrf, own))
            });
            around.chain(from(dst).take_while(move |it| it.0 == vrf && dst.covers(it.1)))
        });
        let mut places = BTreeSet::new();
        for place in self.broad.iter().copied().chain(near.map(|it| it.2)) {
            places.insert(place);
            (places.len() <= most).then_some(())?;
        }
        Some(places.into_iter().map(|it| self.all[it]).collect())
    }
}

#[cfg(test)]
mod tests {
    use hopcheck_model::{Change, Family, Op, Seq, SwitchId, Targets};
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::relations::Relations;

    #[test]
    fn it_finds_what_a_scan_does() {
        let (mut rng, mut found) = (ChaCha8Rng::seed_from_u64(1), 0);
        for _ in 0..300 {
            let mut change = |index: usize| {
                let mut op = || match rng.random_range(0..60) {
                    0 => Op::Clear,
                    lot => Op::DeleteRoute {
                        vrf: VrfId(lot % 2),
                        dst: Prefix::new(
                            Family::ALL[lot as usize % 3 / 2],
                            rng.random(),
                            lot as u8 % 7,
                        ),
                    },
                };
                Change::new(SwitchId(0), Seq(0), (0..index % 3).map(|_| op()).collect())
            };
            let changes = Vec::from_iter((0..20).map(&mut change));
            let relations = Relations::of(&changes, Targets::default()).unwrap();
            let mut members = Members::default();
            for change in 0..changes.len() {
                let scanned =
                    Vec::from_iter((0..change).filter(|&it| relations.overlap(it, change)));
                let (footprint, scanned) = (relations.footprint(change), Some(scanned));
                assert_eq!(
                    members.overlapping(footprint, 4),
                    scanned.clone().filter(|it| it.len() <= 4)
                );
                found += scanned.iter().filter(|it| (1..=4).contains(&it.len())).count();
                members.add(change, footprint);
            }
        }
        assert!(found > 1000, "{found}");
    }
}
