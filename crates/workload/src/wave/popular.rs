//! Which switches and prefixes the wave favours: a Zipf law, with exponent 1, over a random ranking.

use crate::fabric::{Fabric, Rng};
use rand::Rng as _;
use rand::seq::SliceRandom;
use rand_distr::Zipf;

#[derive(Clone)]
struct Ranking {
    ranked: Vec<usize>,
    law: Zipf<f64>,
}

impl Ranking {
    fn new(items: &[usize], exponent: f64, rng: &mut Rng) -> Ranking {
        let mut ranked = items.to_vec();
        ranked.shuffle(rng);
        Ranking { law: Zipf::new(ranked.len() as f64, exponent).expect("not empty"), ranked }
    }

    fn draw(&self, rng: &mut Rng) -> usize {
        self.ranked[rng.sample(self.law) as usize - 1]
    }
}

#[derive(Clone)]
pub struct Popular {
    switches: Ranking,
    blocks: Ranking,
}

impl Popular {
    /// A plain fabric has no favourites, so that its changes don't stay in a cache.
    pub fn new(fabric: &Fabric, rng: &mut Rng) -> Popular {
        let exponent = if fabric.plain { 0.0 } else { 1.0 };
        Popular::among(&fabric.busy_nodes, &fabric.busy_blocks, exponent, rng)
    }

    pub fn among(switches: &[usize], blocks: &[usize], exponent: f64, rng: &mut Rng) -> Popular {
        Popular {
            switches: Ranking::new(switches, exponent, rng),
            blocks: Ranking::new(blocks, exponent, rng),
        }
    }

    pub fn switch(&self, rng: &mut Rng) -> usize {
        self.switches.draw(rng)
    }

    pub fn block(&self, rng: &mut Rng) -> usize {
        self.blocks.draw(rng)
    }

    pub fn hottest_block(&self, suits: impl Fn(usize) -> bool) -> usize {
        *self.blocks.ranked.iter().find(|&&block| suits(block)).expect("some block suits")
    }
}
