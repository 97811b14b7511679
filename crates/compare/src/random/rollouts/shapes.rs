//! Small topologies with parallel paths.

use super::Draw;
use hopcheck_model::SwitchId;

impl Draw {
    /// Returns the tiers.
    pub(super) fn shape(&mut self) -> Vec<Vec<SwitchId>> {
        for name in ["default", "blue"].iter().take(self.one_of(&[1, 1, 1, 2])) {
            self.network.add_vrf(name).expect("the names differ");
        }
        let tiers = match self.below(5) {
            0 => self.ring(),
            1 => self.folded(),
            _ => self.stages(),
        };
        for _ in 0..self.one_of(&[0, 0, 0, 1, 2]) {
            let (a, b) = (self.switch(), self.switch());
            self.link(a, b);
        }
        tiers
    }

    fn sources(&mut self, least: usize, most: usize) -> Vec<SwitchId> {
        self.several(least, most, |draw| {
            let (transit, edge_ports) = (draw.chance(0.1), draw.one_of(&[1, 1, 2]));
            draw.add_switch(transit, edge_ports)
        })
    }

    fn relays(&mut self, most: usize) -> Vec<SwitchId> {
        self.several(1, most, |draw| {
            let transit = draw.chance(0.92);
            draw.add_switch(transit, 0)
        })
    }

    fn join(&mut self, lower: &[SwitchId], upper: &[SwitchId]) {
        for (place, &a) in lower.iter().enumerate() {
            for (other, &b) in upper.iter().enumerate() {
                let count = self.one_of(&[0, 1, 1, 1, 1, 1, 1, 1, 1, 2]);
                (0..count.max(usize::from(place == 0 || other == 0))).for_each(|_| self.link(a, b));
            }
        }
    }

    /// Tiers in a row, with sources at both ends or at one.
    fn stages(&mut self) -> Vec<Vec<SwitchId>> {
        let mut tiers = vec![self.sources(1, 3)];
        let (depth, width) = self.one_of(&[(1, 3), (2, 2), (2, 3), (4, 2)]);
        tiers.extend(self.several(1, depth, |draw| draw.relays(width)));
        if tiers[0].len() == 1 || self.chance(0.8) {
            tiers.push(self.sources(1, 2));
        }
        tiers.windows(2).for_each(|pair| self.join(&pair[0], &pair[1]));
        tiers
    }

    /// Two pods and a border, under spines.
    fn folded(&mut self) -> Vec<Vec<SwitchId>> {
        let mut tiers = vec![self.sources(1, 2), self.relays(2)];
        self.join(&tiers[0], &tiers[1]);
        for _ in 0..2 {
            let (uppers, racks) = (self.relays(2), self.sources(1, 2));
            self.join(&uppers, &tiers[1]);
            self.join(&racks, &uppers);
            tiers.extend([uppers, racks]);
        }
        tiers
    }

    fn ring(&mut self) -> Vec<Vec<SwitchId>> {
        let tiers = self.several(2, 3, |draw| [draw.sources(1, 1), draw.relays(2)]).concat();
        let all = tiers.concat();
        (0..all.len()).for_each(|place| self.link(all[place], all[(place + 1) % all.len()]));
        let (sources, relays) = tiers.chunks(2).map(|it| (it[0][0], it[1][0])).unzip();
        vec![sources, relays, all]
    }
}
