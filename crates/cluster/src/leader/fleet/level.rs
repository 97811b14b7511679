//! Works out where to cut the keys so that every shard is as busy as the others.
//!
//! The keys come in **pieces**, each with the work and the memory that it takes. A shard's **cost** is
//! the larger of its two shares: of the work, for the speed of the verifiers that run it, and of the
//! memory. One sweep finds the lowest cost that all shards can stay under. That cuts a new base, which
//! has no work yet, and it is all the splitting and merging that there is.
//!
//! A changed shard has to be built again, so a plan changes as few as will come near that cost.

use std::ops::Range;

use hopcheck_model::Key;

/// A shard with this many times the average weight costs as much as one with the average work.
pub const HEAVY: f32 = 2.5;
/// Replicas that are busy for no more than this share of the time are as good as any.
pub const EASY_LOAD: f32 = 0.22;
/// A plan may leave shards this many times as costly as the best one would.
const NEAR: f32 = 1.1;

/// The keys from `first` up to the next piece's.
#[derive(Clone, Copy, Debug)]
pub struct Piece {
    pub first: Key,
    /// In cores of the usual speed, over all replicas.
    pub work: f32,
    pub weight: f32,
}

/// A shard as it is now. `speed` is that of its replicas together.
pub struct Present {
    pub pieces: Vec<Piece>,
    pub speed: f32,
}

/// A shard to be built.
#[derive(Debug)]
pub struct Part {
    pub first: Key,
    /// The present shard in which it ends, and where the next part begins if that is within it.
    pub end: (usize, Option<Key>),
    /// The present shard whose verifiers it is cut for.
    pub heir_of: Option<usize>,
    pub work: f32,
    pub weight: f32,
}

pub struct Leveller<'a> {
    shards: &'a [Present],
    count: usize,
    /// That of replicas which have yet to be placed.
    usual_speed: f32,
    load_unit: f32,
    weight_unit: f32,
    /// The lowest cost that `count` shards can stay under, but for single pieces. Less than the
    /// unit is worth no building, unless there are shards to add.
    best: f32,
}

impl<'a> Leveller<'a> {
    /// `shards` are in key order, and each has a piece.
    pub fn new(shards: &'a [Present], count: usize, usual_speed: f32) -> Self {
        let pieces = || shards.iter().flat_map(|shard| &shard.pieces);
        let (work, weight): (f32, f32) =
            (pieces().map(|it| it.work).sum(), pieces().map(|it| it.weight).sum());
        let mut leveller = Self {
            shards,
            count,
            usual_speed,
            load_unit: (work / usual_speed / count as f32).max(EASY_LOAD),
            weight_unit: HEAVY * weight.max(1.0) / count as f32,
            best: 0.0,
        };
        let least = if shards.len() < count { 0.0 } else { 1.0 };
        leveller.best = leveller.lowest_cost(&vec![true; shards.len()]).max(least);
        leveller
    }

    /// How many times the best cost a shard has, if it can be cut.
    pub fn excess(&self, index: usize) -> f32 {
        if self.shards[index].pieces.len() > 1 { self.present_cost(index) / self.best } else { 1.0 }
    }

    /// The shards to build. Together they cover whole present ones.
    pub fn plan(&self) -> Vec<Part> {
        let indices = 0..self.shards.len();
        let mut changed: Vec<bool> = indices.clone().map(|it| self.excess(it) > NEAR).collect();
        let by_cost =
            |a: &usize, b: &usize| self.present_cost(*a).total_cmp(&self.present_cost(*b));
        // The idlest shards make room, each by way of a neighbour.
        while self.sweep(&changed, self.best * NEAR).is_none()
            && let Some(idlest) = indices.clone().filter(|&it| !changed[it]).min_by(by_cost)
        {
            let neighbours = [idlest.wrapping_sub(1), idlest + 1];
            let neighbours = || neighbours.into_iter().filter(|it| indices.contains(it));
            if !neighbours().any(|it| changed[it]) {
                neighbours().min_by(by_cost).into_iter().for_each(|it| changed[it] = true);
            }
            changed[idlest] = true;
        }
        self.sweep(&changed, self.lowest_cost(&changed)).unwrap_or_default()
    }

    fn cost(&self, work: f32, weight: f32, speed: f32) -> f32 {
        (work / speed / self.load_unit).max(weight / self.weight_unit)
    }

    fn present_cost(&self, index: usize) -> f32 {
        let Present { pieces, speed } = &self.shards[index];
        let work = pieces.iter().map(|it| it.work).sum();
        self.cost(work, pieces.iter().map(|it| it.weight).sum(), *speed)
    }

    fn lowest_cost(&self, changed: &[bool]) -> f32 {
        let (mut low, mut high) = (0.01_f32, 16.0 * self.count as f32);
        while high > low * 1.005 {
            let middle = (low * high).sqrt();
            *if self.sweep(changed, middle).is_some() { &mut high } else { &mut low } = middle;
        }
        high
    }

    /// Cuts the changed shards into parts that each take pieces for as long as they stay under the
    /// cost. `None` if that makes too many.
    fn sweep(&self, changed: &[bool], most: f32) -> Option<Vec<Part>> {
        let room = self.count.checked_sub(changed.iter().filter(|it| !**it).count())?;
        let mut seats = (0..changed.len()).filter(|&index| changed[index]);
        let mut parts: Vec<Part> = Vec::new();
        for run in runs(changed) {
            let mut speed = None;
            for index in run {
                for (place, piece) in self.shards[index].pieces.iter().enumerate() {
                    match parts.last_mut().zip(speed) {
                        Some((part, speed))
                            if self.cost(
                                part.work + piece.work,
                                part.weight + piece.weight,
                                speed,
                            ) <= most =>
                        {
                            part.work += piece.work;
                            part.weight += piece.weight;
                            part.end = (index, None);
                            continue;
                        }
                        Some((part, _)) if place > 0 => part.end.1 = Some(piece.first),
                        _ => {}
                    }
                    if parts.len() == room {
                        return None;
                    }
                    let (Piece { first, work, weight }, heir_of) = (*piece, seats.next());
                    speed = Some(heir_of.map_or(self.usual_speed, |it| self.shards[it].speed));
                    parts.push(Part { first, end: (index, None), heir_of, work, weight });
                }
            }
        }
        Some(parts)
    }
}

/// The stretches of neighbours that are all marked.
fn runs(marks: &[bool]) -> impl Iterator<Item = Range<usize>> {
    let mut end = 0;
    marks.chunk_by(|a, b| a == b).filter_map(move |run| {
        end += run.len();
        run[0].then_some(end - run.len()..end)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Shards of equal weight, in 32 even pieces each, from their work and speed.
    fn shards(loads: &[(f32, f32)]) -> Vec<Present> {
        let shard = |(index, &(work, speed)): (u128, &(f32, f32))| {
            let piece = |at| Piece {
                first: Key { dst: 32 * index + at, ..Key::MIN },
                work: work / 32.0,
                weight: 1.0,
            };
            Present { pieces: (0..32).map(piece).collect(), speed }
        };
        (0..).zip(loads).map(shard).collect()
    }

    fn firsts(parts: &[Part]) -> Vec<u128> {
        parts.iter().map(|part| part.first.dst).collect()
    }

    #[test]
    fn even_shards_stay() {
        let shards = shards(&[(1.0, 2.0), (1.05, 2.0), (0.95, 2.0)]);
        assert!(Leveller::new(&shards, 3, 2.0).plan().is_empty());
    }

    #[test]
    fn two_idle_neighbours_pay_for_the_halves_of_a_busy_shard() {
        let shards = shards(&[2.0, 1.0, 0.5, 0.5, 1.0].map(|work| (work, 2.0)));
        assert_eq!(firsts(&Leveller::new(&shards, 5, 2.0).plan()), [0, 16, 64]);
    }

    #[test]
    fn verifiers_that_are_a_third_as_fast_get_a_third_as_much() {
        let shards = shards(&[(1.0, 1.0), (1.0, 3.0)]);
        let parts = Leveller::new(&shards, 2, 2.0).plan();
        assert_eq!(firsts(&parts), [0, 16]);
        assert_eq!([parts[0].heir_of, parts[1].heir_of], [Some(0), Some(1)]);
    }

    #[test]
    fn a_piece_that_has_most_of_the_work_is_left_alone() {
        let mut shards = shards(&[(0.1, 2.0)]);
        shards[0].pieces[10].work = 1.5;
        assert_eq!(firsts(&Leveller::new(&shards, 3, 2.0).plan()), [0, 10, 11]);
    }
}
