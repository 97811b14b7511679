//! Which changes must come before which, and which can affect each other's verdicts.

use foldhash::HashMap;
use hopcheck_model::{Change, Footprint, Seq, SwitchId, Targets, Written};
use std::collections::BTreeMap;

pub struct Relations {
    footprints: Vec<Footprint>,
    /// For each change, those that must be in an earlier round.
    before: Vec<Vec<usize>>,
    /// For each change, its `after` entries that name no change of the set.
    outside: Vec<Vec<(SwitchId, Seq)>>,
    /// Every change, each after those that must come before it.
    order: Vec<usize>,
}

impl Relations {
    /// `targets` are those of the rewrites that stand. Fails with the changes that wait for a cycle.
    pub fn of(changes: &[Change], targets: Targets) -> Result<Relations, Vec<usize>> {
        let footprints = footprints(changes, targets);
        let mut before = same_keys(changes);
        let mut outside = vec![Vec::new(); changes.len()];
        let mut numbered: HashMap<SwitchId, Vec<usize>> = HashMap::default();
        for (index, change) in changes.iter().enumerate().filter(|(_, it)| it.seq > Seq(0)) {
            numbered.entry(change.switch).or_default().push(index);
        }
        for (index, change) in changes.iter().enumerate() {
            for &(switch, seq) in &change.after {
                let named = numbered.get(&switch).map_or(&[][..], Vec::as_slice);
                before[index].extend(named.iter().filter(|&&other| changes[other].seq <= seq));
                if named.iter().all(|&other| changes[other].seq != seq) {
                    outside[index].push((switch, seq));
                }
            }
        }
        let order = in_order(&before)?;
        Ok(Relations { footprints, before, outside, order })
    }

    pub fn before(&self, change: usize) -> &[usize] {
        &self.before[change]
    }

    pub fn outside_waits(&self, change: usize) -> &[(SwitchId, Seq)] {
        &self.outside[change]
    }

    pub fn touches_everything(&self, change: usize) -> bool {
        self.footprints[change] == Footprint::Everything
    }

    /// Whether some header is touched by both.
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
        let mut leaders: Vec<usize> = (0..self.order.len()).collect();
        let mut routes = Vec::new();
        for (index, footprint) in self.footprints.iter().enumerate() {
            self.before[index].iter().for_each(|&other| join(&mut leaders, index, other));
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
