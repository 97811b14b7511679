//! Racks, spines, pods and planes, told by the cabling alone so that any network has them.

use crate::fabric::{Rng, id};
use crate::tables::Tables;
use hopcheck_model::{Name, Port};
use rand::seq::{IndexedRandom, SliceRandom};
use std::collections::BTreeSet;

pub type Switches = BTreeSet<usize>;

pub struct Parts<'a> {
    tables: &'a Tables,
    peers: Vec<Switches>,
    pub in_service: Vec<usize>,
}

impl<'a> Parts<'a> {
    pub fn new(tables: &'a Tables) -> Parts<'a> {
        let switches = 0..tables.network().switch_slots();
        let in_service = switches.clone().filter(|&it| tables.is_in_service(it)).collect();
        let mut parts = Parts { tables, peers: Vec::new(), in_service };
        parts.peers = switches.map(|it| parts.links(it).map(|link| link.1).collect()).collect();
        parts
    }

    /// Each linked port, with the switch and the port at its other end.
    pub fn links(
        &self,
        switch: usize,
    ) -> impl Iterator<Item = (&'a Name, usize, &'a Name)> + use<'a> {
        self.tables.network().switch(id(switch)).ports.iter().filter_map(
            |(name, port)| match port {
                Port::Link { peer, peer_port } => Some((name, peer.index(), peer_port)),
                Port::Edge => None,
            },
        )
    }

    pub fn peers(&self, switch: usize) -> impl Iterator<Item = usize> {
        self.peers[switch].iter().copied()
    }

    fn is_transit(&self, switch: usize) -> bool {
        self.tables.network().switch(id(switch)).transit
    }

    fn is_rack(&self, switch: usize) -> bool {
        !self.is_transit(switch) && !self.tables.is_border(switch)
    }

    /// Those in service that suit or, if none does, all that are in service.
    fn suiting(&self, suits: impl Fn(usize) -> bool) -> Vec<usize> {
        let some: Vec<_> = self.in_service.iter().copied().filter(|&it| suits(it)).collect();
        if some.is_empty() { self.in_service.clone() } else { some }
    }

    pub fn rack(&self, rng: &mut Rng) -> usize {
        *self.suiting(|it| self.is_rack(it)).choose(rng).expect("some are in service")
    }

    pub fn border(&self, rng: &mut Rng) -> usize {
        *self.suiting(|it| self.tables.is_border(it)).choose(rng).expect("some are in service")
    }

    pub fn transit(&self) -> Vec<usize> {
        self.suiting(|it| self.is_transit(it))
    }

    /// The transit switches next to a rack.
    pub fn aggregation(&self) -> Vec<usize> {
        self.suiting(|it| self.is_transit(it) && self.peers(it).any(|peer| self.is_rack(peer)))
    }

    /// The transit switches: first those with no rack, and those with the most transit neighbours.
    fn spines(&self, rng: &mut Rng) -> Vec<usize> {
        let mut spines = self.transit();
        spines.shuffle(rng);
        spines.sort_by_cached_key(|&it| {
            let above = self.peers(it).filter(|&peer| self.is_transit(peer)).count();
            (self.peers(it).any(|peer| self.is_rack(peer)), std::cmp::Reverse(above))
        });
        spines
    }

    pub fn spine(&self, rng: &mut Rng) -> usize {
        self.spines(rng)[0]
    }

    /// A rack, its neighbours and their racks, and so on to at least a 200th of the network.
    pub fn pod(&self, rng: &mut Rng) -> Switches {
        let (least, most) = (self.peers.len() / 200, (self.peers.len() / 50).max(16));
        let mut pod = Switches::from([self.rack(rng)]);
        loop {
            let before = pod.len();
            for racks_only in [false, true] {
                let next: Switches = pod.iter().flat_map(|&it| self.peers(it)).collect();
                let joins = |&it: &usize| self.is_rack(it) || !racks_only && self.is_transit(it);
                let new: Vec<_> = next.difference(&pod).copied().filter(joins).collect();
                pod.extend(new.into_iter().take(most - pod.len()));
            }
            if pod.len() >= least || pod.len() == before {
                return pod;
            }
        }
    }

    /// Spines and the aggregation switches that lead to no others. Where the cabling has no such
    /// plane, the best connected hundredth of the switches.
    pub fn plane(&self, rng: &mut Rng) -> Switches {
        let spines = self.spines(rng);
        let (mut plane, mut queue) = (Switches::from([spines[0]]), vec![spines[0]]);
        while let Some(at) = queue.pop() {
            queue.extend(self.peers(at).filter(|&it| self.is_transit(it) && plane.insert(it)));
        }
        if plane.len() > 1 && plane.len() * 3 <= spines.len() * 2 {
            return plane;
        }
        spines.into_iter().take((self.peers.len() / 100).max(2)).collect()
    }
}
