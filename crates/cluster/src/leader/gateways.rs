//! The gateways that are linked, and the network that they read lines by.
//!
//! They hear of a network only once it is committed, since a lost edit's ids may be used again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use hopcheck_model::{Name, Network, Position};

use super::transit::Transits;
use super::{LinkId, Outbox};
use crate::message::{NodeStatus, ToGateway};

pub struct Gateways {
    links: BTreeMap<LinkId, (Name, Transits)>,
    announced: Arc<Network>,
    /// The later networks, each with the position of its edit.
    unannounced: VecDeque<(Position, Arc<Network>)>,
}

impl Gateways {
    pub fn new(announced: Arc<Network>) -> Self {
        Self { links: BTreeMap::new(), announced, unannounced: VecDeque::new() }
    }

    pub fn handle_connected(&mut self, link: LinkId, name: Name, now_us: u64, outbox: &mut Outbox) {
        self.links.insert(link, (name, Transits::new(now_us)));
        outbox.tell_gateway(link, ToGateway::Network(self.announced.clone()));
    }

    /// Says whether the link was a gateway's.
    pub fn handle_closed(&mut self, link: LinkId) -> bool {
        self.links.remove(&link).is_some()
    }

    pub fn has(&self, link: LinkId) -> bool {
        self.links.contains_key(&link)
    }

    pub fn transits(&mut self, link: LinkId) -> &mut Transits {
        &mut self.links.get_mut(&link).expect("the link is a gateway's").1
    }

    pub fn links(&self) -> impl Iterator<Item = &LinkId> {
        self.links.keys()
    }

    pub fn tell_all(&self, message: impl Fn() -> ToGateway, outbox: &mut Outbox) {
        self.links().for_each(|&link| outbox.tell_gateway(link, message()));
    }

    pub fn handle_edit(&mut self, position: Position, network: Arc<Network>) {
        self.unannounced.push_back((position, network));
    }

    pub fn handle_committed(&mut self, through: Position, outbox: &mut Outbox) {
        while let Some((_, network)) = self.unannounced.pop_front_if(|(at, _)| *at <= through) {
            self.tell_all(|| ToGateway::Network(network.clone()), outbox);
            self.announced = network;
        }
    }

    /// One for each gateway, however many links it has.
    pub fn statuses(&self) -> impl Iterator<Item = NodeStatus> {
        BTreeSet::from_iter(self.links.values().map(|it| &it.0)).into_iter().map(|name| {
            NodeStatus {
                name: name.to_string(),
                role: "gateway".into(),
                up: true,
                caught_up: true,
                ..NodeStatus::default()
            }
        })
    }
}
