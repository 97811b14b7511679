//! Which changes must come before which, and which can affect each other's verdicts.

use foldhash::HashMap;
use hopcheck_model::{Change, Footprint, Seq, SwitchId, Targets, Written};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// What must be in an earlier round than a change.
pub enum Awaited {
    Change(usize),
    /// By their places in the [queue](Relations::queue).
    Queued(RangeInclusive<usize>),
}

pub struct Relations {
    footprints: Vec<Footprint>,
    /// For each change, what must be in an earlier round. Past the changes come those of the `queue`, each of
    /// which stands for its switch's up to there. Spelled out, a chain of `after`s would take their square.
    before: Vec<Vec<usize>>,
    /// The changes that some `after` waits for, by switch and `seq`, each with where its switch's begin.
    queue: Vec<(usize, usize)>,
    /// For each change, its `after` entries that name no change of the set.
    outside: Vec<Vec<(SwitchId, Seq)>>,
    /// Every change, each after those that must come before it.
    order: Vec<usize>,
}

impl Relations {
    /// `targets` are those of the rewrites that stand. Fails with the changes that wait for a cycle.
    pub fn of(changes: &[Change], targets: Targets) -> Result<Relations, Vec<usize>> {
        let (footprints, count) = (footprints(changes, targets), changes.len());
        let (mut before, queue) = (same_keys(changes), queue(changes));
        let mut outside = vec![Vec::new(); count];
        let name = |&(index, _): &(usize, usize)| (changes[index].switch, changes[index].seq);
        for (index, change) in changes.iter().enumerate() {
            for &(switch, seq) in &change.after {
                let last = queue.partition_point(|it| name(it) <= (switch, seq)).checked_sub(1);
                let last = last.filter(|&it| name(&queue[it]).0 == switch);
                before[index].extend(last.map(|it| count + it));
                if last.is_none_or(|it| name(&queue[it]).1 != seq) {
                    outside[index].push((switch, seq));
                }
            }
        }
        for (place, &(index, first)) in queue.iter().enumerate() {
            let earlier = (place > first).then(|| count + place - 1);
            before.push([index].into_iter().chain(earlier).collect());
        }
        let only_changes = |all: Vec<usize>| all.into_iter().filter(|&it| it < count).collect();
        let order = in_order(&before).map(only_changes).map_err(only_changes)?;
        Ok(Relations { footprints, before, queue, outside, order })
    }

    /// The changes that some `after` waits for.
    pub fn queue(&self) -> impl Iterator<Item = usize> {
        self.queue.iter().map(|it| it.0)
    }

    pub fn before(&self, change: usize) -> impl Iterator<Item = Awaited> {
        self.before[change].iter().map(|&other| match other.checked_sub(self.footprints.len()) {
            None => Awaited::Change(other),
            Some(last) => Awaited::Queued(self.queue[last].1..=last),
        })
    }

    pub fn outside_waits(&self, change: usize) -> &[(SwitchId, Seq)] {
        &self.outside[change]
    }

    pub fn touches_everything(&self, change: usize) -> bool {
        self.footprints[change] == Footprint::Everything
    }

    pub fn footprint(&self, change: usize) -> &Footprint {
        &self.footprints[change]
    }

    /// Whether some header is touched by both.
    #[cfg(test)]
    pub fn overlap(&self, a: usize, b: usize) -> bool {
        match (&self.footprints[a], &self.footprints[b]) {
            (Footprint::Routes(a), Footprint::Routes(b)) => a
                .iter()
                .any(|(vrf, dst)| b.iter().any(|other| *vrf == other.0 && dst.overlaps(other.1))),
            _ => true,
        }
    }

    /// The sets of changes that neither overlap nor wait for each other. Within one, each change is
    /// listed after those that must come before it.
    pub fn parts(&self) -> Vec<Vec<usize>> {
        if self.footprints.contains(&Footprint::Everything) {
            return vec![self.order.clone()];
        }
        let mut leaders: Vec<usize> = (0..self.before.len()).collect();
        for (index, earlier) in self.before.iter().enumerate() {
            earlier.iter().for_each(|&other| join(&mut leaders, index, other));
        }
        let mut routes = Vec::new();
        for (index, footprint) in self.footprints.iter().enumerate() {
            if let Footprint::Routes(own) = footprint {
                routes.extend(own.iter().map(|&(vrf, dst)| (vrf, dst, index)));
            }
        }
        // A prefix sorts right before those inside it.
        routes.sort_unstable();
        routes.dedup_by(|inner, outer| {
            let inside = inner.0 == outer.0 && outer.1.covers(inner.1);
            if inside {
                join(&mut leaders, inner.2, outer.2);
            }
            inside
        });
        let mut parts: BTreeMap<usize, Vec<usize>> = BTreeMap::new();
        for &index in &self.order {
            parts.entry(leader(&mut leaders, index)).or_default().push(index);
        }
        parts.into_values().collect()
    }
}

/// A change to where a rewrite sends packets may meet any other change.
fn footprints(changes: &[Change], mut targets: Targets) -> Vec<Footprint> {
    targets.note(changes.iter().flat_map(|change| &change.ops));
    let footprint = |change: &Change| match targets.is_written_by(&change.clone().into()) {
        true => Footprint::Everything,
        false => Footprint::of(&change.ops),
    };
    changes.iter().map(footprint).collect()
}

fn queue(changes: &[Change]) -> Vec<(usize, usize)> {
    let mut last = HashMap::<SwitchId, Seq>::default();
    for &(switch, seq) in changes.iter().flat_map(|it| &it.after) {
        last.entry(switch).and_modify(|it| *it = seq.max(*it)).or_insert(seq);
    }
    let is_awaited = |it: &Change| it.seq > Seq(0) && Some(&it.seq) <= last.get(&it.switch);
    let mut all = Vec::from_iter((0..changes.len()).filter(|&it| is_awaited(&changes[it])));
    all.sort_by_key(|&it| (changes[it].switch, changes[it].seq));
    let first = |own: usize| all.partition_point(|&it| changes[it].switch < changes[own].switch);
    all.iter().map(|&it| (it, first(it))).collect()
}

/// For each change, the earlier ones of its switch that write something that it writes too.
fn same_keys(changes: &[Change]) -> Vec<Vec<usize>> {
    #[derive(Default)]
    struct Writers<'a> {
        clear: Option<usize>,
        keys: HashMap<Written<'a>, usize>,
    }
    let mut switches: HashMap<SwitchId, Writers> = HashMap::default();
    let earlier = changes.iter().enumerate().map(|(index, change)| {
        let writers = switches.entry(change.switch).or_default();
        let mut earlier = Vec::from_iter(writers.clear);
        for op in &change.ops {
            match op.written() {
                Some(key) => earlier.extend(writers.keys.insert(key, index)),
                None => {
                    earlier.extend(writers.keys.drain().map(|(_, writer)| writer));
                    writers.clear = Some(index);
                }
            }
        }
        earlier.retain(|&other| other != index);
        earlier.sort_unstable();
        earlier.dedup();
        earlier
    });
    earlier.collect()
}

fn in_order(before: &[Vec<usize>]) -> Result<Vec<usize>, Vec<usize>> {
    let mut waiting: Vec<usize> = before.iter().map(Vec::len).collect();
    let mut followers = vec![Vec::new(); before.len()];
    for (index, earlier) in before.iter().enumerate() {
        earlier.iter().for_each(|&other| followers[other].push(index));
    }
    let mut order: Vec<usize> = (0..before.len()).filter(|&index| waiting[index] == 0).collect();
    let mut next = 0;
    while let Some(&index) = order.get(next) {
        next += 1;
        for &follower in &followers[index] {
            waiting[follower] -= 1;
            if waiting[follower] == 0 {
                order.push(follower);
            }
        }
    }
    let stuck: Vec<usize> = (0..before.len()).filter(|&index| waiting[index] > 0).collect();
    if stuck.is_empty() { Ok(order) } else { Err(stuck) }
}

fn leader(leaders: &mut [usize], mut index: usize) -> usize {
    while leaders[index] != index {
        leaders[index] = leaders[leaders[index]];
        index = leaders[index];
    }
    index
}

fn join(leaders: &mut [usize], a: usize, b: usize) {
    let (a, b) = (leader(leaders, a), leader(leaders, b));
    leaders[a.max(b)] = a.min(b);
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn change(switch: u32, seq: u64, after: &[(u32, u64)]) -> Change {
        let after = after.iter().map(|&(switch, seq)| (SwitchId(switch), Seq(seq))).collect();
        Change { after, ..Change::new(SwitchId(switch), Seq(seq), Vec::new()) }
    }

    #[test]
    fn a_chain_of_afters_takes_room_in_proportion_to_its_length() {
        let pair = |seq| [change(0, seq, &[(1, seq - 1)]), change(1, seq, &[(0, seq)])];
        let changes = Vec::from_iter((1..=5_000).flat_map(pair));
        let relations = Relations::of(&changes, Targets::default()).unwrap();
        assert!(relations.before.iter().map(Vec::len).sum::<usize>() < 4 * changes.len());
        assert_eq!(relations.parts(), [Vec::from_iter(0..changes.len())]);
    }

    #[test]
    fn a_change_waits_for_just_those_that_its_afters_name_and_their_earlier_ones() {
        let (mut rng, mut waits) = (ChaCha8Rng::seed_from_u64(1), 0);
        for _ in 0..2000 {
            let mut name = || (rng.random_range(0..4), rng.random_range(0..5));
            let changes = Vec::from_iter((0..6).map(|index| {
                let (own, after) = (name(), [name(), name()]);
                change(own.0, own.1, &after[..index % 3])
            }));
            let spelled = |own: &Change| {
                let is_named = |it: &Change| {
                    it.seq > Seq(0) && own.after.iter().any(|a| a.0 == it.switch && it.seq <= a.1)
                };
                Vec::from_iter((0..changes.len()).filter(|&it| is_named(&changes[it])))
            };
            let spelled = Vec::from_iter(changes.iter().map(spelled));
            let relations = Relations::of(&changes, Targets::default());
            assert_eq!(relations.as_ref().err(), in_order(&spelled).as_ref().err());
            let Ok(relations) = relations else { continue };
            let queue = Vec::from_iter(relations.queue());
            for (place, &index) in relations.order.iter().enumerate() {
                let mut own = Vec::from_iter(relations.before(index).flat_map(|it| match it {
                    Awaited::Change(other) => vec![other],
                    Awaited::Queued(places) => queue[places].to_vec(),
                }));
                own.sort_unstable();
                own.dedup();
                assert_eq!(own, spelled[index]);
                assert!(own.iter().all(|it| relations.order[..place].contains(it)));
                let is_held = |a: &&(SwitchId, Seq)| {
                    a.1 > Seq(0) && changes.iter().any(|it| (it.switch, it.seq) == **a)
                };
                let outside = changes[index].after.iter().filter(|it| !is_held(it));
                assert!(outside.eq(relations.outside_waits(index)));
                waits += own.len();
            }
        }
        assert!(waits > 1000, "{waits}");
    }
}
