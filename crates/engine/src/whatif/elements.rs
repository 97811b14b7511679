//! The things that may fail, by number, and what goes with each.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use foldhash::HashMap;
use hopcheck_model::{Failures, Match, Name, Network, Parts, Port, SwitchId, subnets_of};

use crate::store::{Plane, Side};

/// A place in [`Failures::list`].
pub(super) type Element = u32;

pub(super) struct Elements {
    /// By switch and port, for both ends.
    of_links: Vec<HashMap<Name, Element>>,
    of_switches: Vec<Option<Element>>,
    all: Vec<Failing>,
    pub has_links: bool,
}

#[derive(Default)]
struct Failing {
    link: Option<[(SwitchId, Name); 2]>,
    switches: Vec<SwitchId>,
    subnets: OnceLock<Vec<Match>>,
    /// The part that live links would join each switch to, unless that is the largest.
    parts: OnceLock<BTreeMap<SwitchId, usize>>,
}

impl Elements {
    pub fn new(network: &Network, failures: &Failures) -> Self {
        let (slots, mut all) = (network.switch_slots(), Vec::new());
        let of_switches = |switches| Failing { switches, ..Failing::default() };
        match failures {
            Failures::Drain(switches) => all.push(of_switches(switches.iter().copied().collect())),
            &Failures::Each { link, switch } => {
                let links = network
                    .links()
                    .filter(|_| link)
                    .map(|it| it.map(|(id, port)| (id, port.clone())));
                all.extend(links.map(|it| Failing { link: Some(it), ..Failing::default() }));
                all.extend(network.switches().filter(|_| switch).map(|it| of_switches(vec![it.0])));
            }
        }
        let (mut of_links, mut of_switches) = (vec![HashMap::default(); slots], vec![None; slots]);
        for (number, own) in (0..).zip(&all) {
            own.switches.iter().for_each(|it| of_switches[it.index()] = Some(number));
            for (id, port) in own.link.iter().flatten() {
                of_links[id.index()].insert(port.clone(), number);
            }
        }
        Self { of_links, of_switches, has_links: all.iter().any(|it| it.link.is_some()), all }
    }

    pub fn of_link(&self, switch: SwitchId, port: &str) -> Option<Element> {
        self.of_links[switch.index()].get(port).copied()
    }

    #[inline]
    pub fn of_switch(&self, switch: SwitchId) -> Option<Element> {
        self.of_switches[switch.index()]
    }

    /// None unless it is a link.
    pub fn ends(&self, element: Element) -> impl Iterator<Item = SwitchId> {
        self.all[element as usize].link.iter().flatten().map(|it| it.0)
    }

    pub fn switches(&self, element: Element) -> &[SwitchId] {
        &self.all[element as usize].switches
    }

    /// The one that takes several switches at once, if that is what is asked.
    pub fn drain(&self) -> Option<Element> {
        matches!(&self.all[..], [only] if only.switches.len() > 1).then_some(0)
    }

    /// Those of the links that go with it.
    pub fn subnets(&self, plane: &Plane, element: Element) -> &[Match] {
        let (own, network) = (&self.all[element as usize], plane.network());
        own.subnets.get_or_init(|| {
            let links = own.switches.iter().flat_map(|&id| {
                network.switch(id).ports.iter().filter_map(move |(name, port)| match port {
                    Port::Link { peer, peer_port } => {
                        Some([(id, name.clone()), (*peer, peer_port.clone())])
                    }
                    Port::Edge => None,
                })
            });
            links.chain(own.link.clone()).flat_map(|it| subnets_of_link(plane, &it)).collect()
        })
    }

    /// Whether it leaves no live links between two switches.
    pub fn parts(&self, plane: &Plane, element: Element, a: SwitchId, b: SwitchId) -> bool {
        let parts = self.all[element as usize].parts.get_or_init(|| {
            let (tables, mut links) = (&plane.tables, Vec::new());
            let is_left = |id| self.of_switch(id) != Some(element);
            for id in tables.switch_ids().filter(|&it| is_left(it)) {
                let (switch, wiring) = (tables.switch(id), tables.switch(id).wiring(Side::After));
                let is_an_end = self.ends(element).any(|it| it == id);
                let is_cut =
                    |port| is_an_end && self.of_link(id, switch.port_name(port)) == Some(element);
                let live = wiring.live_links();
                let peers = live.iter().filter(|&it| !is_cut(it)).map(|it| wiring.peer(it).0);
                links.extend(
                    peers.filter(|&it| it > id && is_left(it)).map(|it| [id.index(), it.index()]),
                );
            }
            let mut members = Parts::of(tables.switch_ids().len(), links).members();
            members.sort_by_key(Vec::len);
            members.pop();
            members
                .iter()
                .flat_map(|all| all.iter().map(|&it| (SwitchId(it as u32), all[0])))
                .collect()
        });
        parts.get(&a) != parts.get(&b)
    }
}

/// What its ends' interfaces have or, without those, what just its ends declare as links' subnets.
fn subnets_of_link(plane: &Plane, ends: &[(SwitchId, Name); 2]) -> Vec<Match> {
    let (local, mut all) = (&plane.local, Vec::new());
    for (id, port) in ends {
        let declared = local.of_switch(*id).filter(|it| it.is_link);
        let is_its = |it: &&hopcheck_model::Local| match local.interfaces(*id) {
            Some(interfaces) => subnets_of(interfaces, port).any(|own| own == it.dst),
            None => {
                let alike = local.declarations(it.vrf, it.dst).filter(|own| own.1.dst == it.dst);
                alike.into_iter().all(|own| ends.iter().any(|end| end.0 == own.0))
            }
        };
        all.extend(declared.filter(is_its).map(|it| it.matching()));
    }
    all
}
