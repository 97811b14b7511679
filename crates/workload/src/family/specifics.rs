//! Longer prefixes, which follow their covering route, leave it or run against it.
//!
//! None makes a loop or a U-turn, whichever next hops the shorter routes choose. Either every switch
//! that its rules lead to has one too, or the first that hasn't ranks no higher than any that has.

use super::flood::Flood;
use super::graph::{Graph, Role, Root};
use crate::fabric::{Hops, Rng};
use rand::Rng as _;
use rand::seq::IndexedRandom;

/// Switches with their next hops. No hops means delivery.
pub type Rules = Vec<(usize, Hops)>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Course {
    Follows,
    Leaves,
    Opposes,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Extent {
    /// No further than it must.
    Local,
    AllTheWay,
    /// On about this share of the switches.
    Spread(f64),
}

/// The odds of each sort of longer prefix.
#[derive(Clone, Copy, Debug)]
pub struct Blend {
    pub courses: [u32; 3],
    pub all_the_way: f64,
    pub widely: f64,
    pub spread: f64,
}

impl Blend {
    pub fn course(&self, rng: &mut Rng) -> Course {
        let [follows, leaves, opposes] = self.courses;
        match rng.random_range(0..follows + leaves + opposes) {
            throw if throw < follows => Course::Follows,
            throw if throw < follows + leaves => Course::Leaves,
            _ => Course::Opposes,
        }
    }

    pub fn extent(&self, rng: &mut Rng) -> Extent {
        match rng.random::<f64>() {
            throw if throw < self.widely => Extent::Spread(self.spread),
            throw if throw < self.widely + self.all_the_way => Extent::AllTheWay,
            _ => Extent::Local,
        }
    }
}

/// Any of the next hops, pinned or not.
fn some_of(hops: Hops, rng: &mut Rng) -> Hops {
    if hops.ports.len() < 2 { hops } else { Hops { pinned: 0, ..hops }.subset(rng) }
}

fn any_relay(graph: &Graph, rng: &mut Rng) -> usize {
    *graph.relays.choose(rng).expect("a draw has relays")
}

/// With a local extent, the first rule can go without harm.
pub fn rules(graph: &Graph, flood: &Flood, course: Course, extent: Extent, rng: &mut Rng) -> Rules {
    let follow = |switch, rng: &mut Rng| (switch, some_of(flood.hops(graph, switch), rng));
    let start = any_relay(graph, rng);
    let new_home = *graph.sites.choose(rng).expect("a draw has sites");
    let mut rules = Rules::new();
    match (course, extent) {
        (Course::Follows, Extent::Local) => {
            rules.push(follow(start, rng));
            let other = any_relay(graph, rng);
            rules.extend((other != start).then(|| follow(other, rng)));
        }
        (Course::Follows, Extent::Spread(share)) => {
            for switch in 0..graph.nodes.len() {
                rules.extend(rng.random_bool(share).then(|| follow(switch, rng)));
            }
        }
        (Course::Follows, Extent::AllTheWay) => {
            descend(graph, start, |it| flood.hops(graph, it), &mut rules, rng);
        }
        (Course::Leaves, Extent::Local | Extent::AllTheWay) | (Course::Opposes, Extent::Local) => {
            let climb = if course == Course::Opposes { rng.random_range(1..=3) } else { 0 };
            let path = detour(graph, flood, start, climb, rng).unwrap_or_else(|| vec![start]);
            rules = along(graph, &path);
            let last = path[path.len() - 1];
            if extent == Extent::AllTheWay {
                descend(graph, last, |it| flood.hops(graph, it), &mut rules, rng);
            } else if rules.is_empty() {
                rules.push(follow(last, rng));
            }
        }
        (Course::Opposes, Extent::AllTheWay) => moved(graph, flood, new_home, &mut rules, rng),
        (_, Extent::Spread(share)) => {
            let count = (graph.nodes.len() as f64 * share).ceil() as usize;
            let near = Flood::nearest(graph, new_home, None, count);
            let carriers = (0..graph.nodes.len()).filter(|&it| near.is_carried(graph, it));
            rules.extend(carriers.map(|switch| (switch, graph.hops(switch, new_home))));
            moved(graph, flood, new_home, &mut rules, rng);
        }
    }
    rules
}

/// Adds the rules that lead from where the covering route ends to a new home.
pub fn moved(graph: &Graph, flood: &Flood, home: Root, rules: &mut Rules, rng: &mut Rng) {
    for &end in graph.ends(&flood.origin) {
        descend(graph, end, |switch| graph.hops(switch, home), rules, rng);
    }
}

/// Adds rules along one path, until it ends or comes to a switch that has one.
fn descend(
    graph: &Graph,
    mut at: usize,
    hops: impl Fn(usize) -> Hops,
    rules: &mut Rules,
    rng: &mut Rng,
) {
    let earlier = rules.len();
    while rules[..earlier].iter().all(|rule| rule.0 != at) {
        let Some(&trunk) = hops(at).ports.choose(rng) else {
            return rules.push((at, Hops::default()));
        };
        rules.push((at, Hops::only(trunk)));
        at = graph.peer(at, trunk);
    }
}

/// Rules that send packets along a path. Its last switch gets none.
pub fn along(graph: &Graph, path: &[usize]) -> Rules {
    path.windows(2).map(|pair| (pair[0], Hops::only(graph.trunk_to(pair[0], pair[1])))).collect()
}

/// A path that leaves the covering route, goes against it for `climb` hops or as few as it must, and
/// ends where that route can take over.
pub fn detour(
    graph: &Graph,
    flood: &Flood,
    start: usize,
    climb: usize,
    rng: &mut Rng,
) -> Option<Vec<usize>> {
    const LONGEST: usize = 24;
    const LOOKS: usize = 8;
    let (mut path, lowest) = (vec![start], flood.rank(graph, start));
    let usual = flood.hops(graph, start);
    while path.len() < LONGEST {
        let at = path[path.len() - 1];
        let peers = &graph.nodes[at].peers;
        let first = rng.random_range(0..peers.len());
        let trunks = (0..peers.len()).map(|turn| (first + turn) % peers.len());
        let open = trunks
            .filter(|&trunk| at != start || !usual.ports.contains(&(trunk as u16)))
            .map(|trunk| peers[trunk])
            .filter(|peer| graph.nodes[*peer].role == Role::Relay && !path.contains(peer));
        let mut seen = open.take(LOOKS).map(|peer| (flood.rank(graph, peer), peer));
        let (rank, next) = if path.len() <= climb {
            seen.max_by_key(|it| it.0)?
        } else {
            let onward = flood.hops(graph, at).ports.into_iter().map(|it| graph.peer(at, it));
            let mut onward = onward.filter(|peer| at != start && !path.contains(peer));
            match onward.find(|&peer| graph.nodes[peer].role == Role::Relay) {
                Some(peer) => (flood.rank(graph, peer), peer),
                None => seen.by_ref().min_by_key(|it| it.0)?,
            }
        };
        path.push(next);
        if rank <= lowest {
            return Some(path);
        }
    }
    None
}
