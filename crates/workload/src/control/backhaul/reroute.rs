//! Shortest paths without one link, worked out only for the routers whose paths crossed it.

use crate::control::graph::{Links, MetricGraph, UNREACHED};
use foldhash::{HashMap, HashSet};
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// A link, as each end's router and its bit there.
#[derive(Clone, Copy)]
pub struct Span(pub [(usize, Links); 2]);

impl Span {
    pub fn at(&self, router: usize) -> Links {
        self.0.iter().filter(|&&(end, _)| end == router).map(|(_, bit)| bit).sum()
    }
}

/// The routers whose next hops change, each with the new ones. The link must be no bridge.
pub fn without(graph: &MetricGraph, distances: &[u32], span: Span) -> Vec<(usize, Links)> {
    let old_hops = |router| graph.next_hops(router, |it| distances[it]);
    let working = |router| graph.routed(router).filter(move |it| span.at(router) != 1 << it.link);

    // Nearest first, a router gets further away if all of its next hops do.
    let users = span.0.into_iter().filter(|&(router, link)| old_hops(router) & link != 0);
    let mut queue: BinaryHeap<_> =
        users.map(|(router, _)| Reverse((distances[router], router))).collect();
    let (mut touched, mut seen) = (Vec::new(), HashSet::default());
    let mut further = HashMap::<usize, u32>::default();
    while let Some(Reverse((own, router))) = queue.pop() {
        touched.push(router);
        if !working(router)
            .any(|it| distances[it.peer] + it.metric == own && !further.contains_key(&it.peer))
        {
            further.insert(router, UNREACHED);
            let upstream = working(router)
                .filter(|it| distances[it.peer] == own + it.metric && seen.insert(it.peer));
            queue.extend(upstream.map(|it| Reverse((distances[it.peer], it.peer))));
        }
    }

    for &router in further.keys() {
        let outside = working(router).filter(|it| !further.contains_key(&it.peer));
        queue.extend(outside.map(|it| Reverse((distances[it.peer] + it.metric, router))));
    }
    while let Some(Reverse((own, router))) = queue.pop() {
        if further[&router] == UNREACHED {
            further.insert(router, own);
            let onward = working(router).filter(|it| further.get(&it.peer) == Some(&UNREACHED));
            queue.extend(onward.map(|it| Reverse((own + it.metric, it.peer))));
        }
    }

    let distance = |router| further.get(&router).copied().unwrap_or(distances[router]);
    let new_hops = |router| (router, graph.next_hops(router, distance) & !span.at(router));
    touched.into_iter().map(new_hops).filter(|&(router, hops)| hops != old_hops(router)).collect()
}
