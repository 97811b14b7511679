//! What the content network's controllers do.

use super::policies::{TRANSIT_PORTS, edge_ports, from, on_port, priority};
use super::{Cdn, Service, Tier};
use crate::control::fates::{Hop, Walker};
use crate::control::graph::Actions;
use crate::control::{Job, JobSort, Lane, Planner, VRF, tagged, v4};
use crate::fabric::Rng;
use crate::kinds::{EVERY_KIND, INCONSISTENT};
use crate::rule::{set_and_delete, set_route};
use crate::wave::{Planned, Popular};
use foldhash::{HashMap, HashSet};
use hopcheck_model::{Action, Expect, Kind, Op};
use rand::Rng as _;
use rand::seq::{IndexedRandom, IteratorRandom};
use std::sync::Arc;

/// The share of withdrawals that spread from the rack outward, with no drain first.
const ABRUPT: f64 = 0.2;

#[derive(Clone)]
pub struct Operations {
    net: Arc<Cdn>,
    popular: Popular,
    services: Vec<Service>,
    /// By service, the flow rules that the wave has added: each one's router, and its deletion.
    flow_rules: HashMap<usize, Vec<(usize, Op)>>,
    actions: Actions,
    ids: usize,
}

fn undo(op: &Op) -> Op {
    match op {
        Op::SetRoute { vrf, dst, .. } => Op::DeleteRoute { vrf: *vrf, dst: *dst },
        Op::SetFilter(filter) => Op::DeleteFilter { id: filter.id.clone() },
        _ => unreachable!("a rack serves with routes and filters"),
    }
}

impl Operations {
    pub fn new(net: Arc<Cdn>, rng: &mut Rng) -> Operations {
        let [routers, numbers] =
            [net.routers(), net.services.len()].map(|it| Vec::from_iter(0..it));
        let (popular, services) =
            (Popular::among(&routers, &numbers, 1.0, rng), net.services.clone());
        let (flow_rules, actions) = Default::default();
        Operations { net, popular, services, flow_rules, actions, ids: 0 }
    }

    /// A rack or a whole point of presence starts or stops announcing the service.
    fn move_service(&mut self, number: usize, rng: &mut Rng) -> Vec<Planned> {
        let (net, old) = (self.net.clone(), self.services[number].clone());
        let (mut sites, whole_pop) = (old.sites.clone(), rng.random_bool(0.4));
        let pop = match whole_pop && rng.random() {
            true => rng.random_range(0..net.pops.len()),
            false => *sites.keys().choose(rng).expect("a service has sites"),
        };
        let (is_spare, own) = (sites.len() > 2, &net.pops[pop]);
        let (tag, withdraws) = match sites.get_mut(&pop) {
            None => ("site", sites.insert(pop, net.some_racks(pop, rng)).is_some()),
            Some(_) if whole_pop && is_spare => ("site", sites.remove(&pop).is_some()),
            Some(racks) => {
                let idle = own.racks.iter().filter(|it| !racks.contains(it)).choose(rng);
                let joining = idle.filter(|_| racks.len() <= rng.random_range(2..=4));
                match joining {
                    Some(&rack) => racks.push(rack),
                    None => _ = racks.swap_remove(rng.random_range(0..racks.len())),
                }
                ("rack", joining.is_none())
            }
        };
        let new = net.service(number, sites, old.has_trial_port);
        let nearby = own.racks.iter().chain(&own.spines).copied();
        let mut switches: Vec<_> = nearby.chain(0..net.routers()).collect();
        switches.retain(|&it| net.hop(&old, it) != net.hop(&new, it));
        switches.sort_by_key(|&it| (net.places[it].0, net.distances[pop].get(it)));
        if withdraws && !rng.random_bool(ABRUPT) {
            switches.reverse();
        }

        let (mut walker, mut steps) = (Walker::new(&net.graph), Vec::new());
        for (done, &switch) in switches.iter().enumerate() {
            let hops = [&old, &new].map(|service| net.hop(service, switch));
            let mut ops = match hops[1] {
                Hop::Deliver => net.serving_rules(&new, switch),
                Hop::Via(links) => vec![set_route(VRF, new.prefix(), self.actions.via(links))],
            };
            if hops[0] == Hop::Deliver {
                ops.extend(net.serving_rules(&old, switch)[1..].iter().map(undo));
            }
            let others = |it| net.hop(if switches[..done].contains(&it) { &new } else { &old }, it);
            steps.push(walker.change(switch, hops, others).label(tagged(tag, switch, ops)));
        }
        self.services[number] = new;
        steps
    }

    /// Opens or closes a port number, rack by rack. A site's first rack then differs from its others.
    fn change_policy(&mut self, number: usize) -> Vec<Planned> {
        let (service, mut steps) = (&mut self.services[number], Vec::new());
        service.has_trial_port ^= true;
        for (place, &rack) in service.sites.values().flat_map(|racks| racks.iter().enumerate()) {
            let entry = self.net.trial_entry(service, rack);
            let expect =
                vec![Expect { kind: Kind::Inconsistent, matching: entry.matching, intent: None }];
            let (open, close) = set_and_delete(entry);
            let step =
                tagged("policy", rack, vec![if service.has_trial_port { open } else { close }]);
            steps.push(if place == 0 {
                Planned { kinds: INCONSISTENT, expect, ..step }
            } else {
                step
            });
        }
        steps
    }

    fn routine(&mut self, number: usize, rng: &mut Rng) -> Planned {
        let (service, rules) = (&self.services[number], self.flow_rules.entry(number).or_default());
        if rng.random_bool(0.3) {
            let rack = *service.sites.values().flatten().choose(rng).expect("a service has racks");
            let (servers, vips) = self.net.servers(service, rack);
            let action = Action::Ports(edge_ports(servers.choose(rng).copied()));
            return tagged(
                "health",
                rack,
                vec![set_route(VRF, vips[rng.random_range(0..vips.len())], action)],
            );
        }
        if rng.random_range(0..rules.len() + 8) < rules.len() {
            let (router, delete) = rules.swap_remove(rng.random_range(0..rules.len()));
            return tagged("flow", router, vec![delete]);
        }
        self.ids += 1;
        let at = (self.popular.switch(rng), rng.random_range(0..self.net.peer_ports));
        let rule = self.net.flow_rule(format!("flow{}", self.ids), at, service.prefix(), rng);
        let (add, delete) = set_and_delete(rule);
        rules.push((at.0, delete));
        tagged("flow", at.0, vec![add])
    }

    /// A null route against an attack lands on a whole service, and is taken back.
    fn null_route(&mut self, number: usize, rng: &mut Rng) -> Vec<Planned> {
        let (net, service) = (&*self.net, &self.services[number]);
        let forwarding = (0..net.places.len()).take_while(|&it| net.places[it].0 != Tier::Rack);
        let switch = forwarding.choose(rng).expect("there are routers");
        let Hop::Via(links) = net.hop(service, switch) else { unreachable!("only racks deliver") };
        let mut walker = Walker::new(&net.graph);
        let step = |(from, to, action)| {
            let found = walker.change(switch, [from, to].map(Hop::Via), |it| net.hop(service, it));
            found.label(tagged("fault", switch, vec![set_route(VRF, service.prefix(), action)]))
        };
        [(links, 0, Action::Discard), (0, links, self.actions.via(links))].map(step).into()
    }

    /// A transit port flaps, or a peer may send from another prefix for a while.
    fn broad(&mut self, rng: &mut Rng) -> [Planned; 2] {
        let router = self.popular.switch(rng);
        let step = |tag, op| Planned { broad: true, ..tagged(tag, router, vec![op]) };
        if rng.random() {
            let port = format!("x{}", rng.random_range(1..TRANSIT_PORTS));
            return [false, true]
                .map(|up| step("transit", Op::SetPort { port: port.as_str().into(), up }));
        }
        self.ids += 1;
        let port = rng.random_range(TRANSIT_PORTS..self.net.peer_ports);
        let source = from(v4(128 << 24 | (self.ids % (1 << 23)) << 8, 24));
        let entry =
            on_port(port, format!("new{}", self.ids), priority::NEW_SOURCE, source, Action::Permit);
        let (add, delete) = set_and_delete(entry);
        [Planned { kinds: EVERY_KIND, ..step("source", add) }, step("source", delete)]
    }
}

impl Planner for Operations {
    fn main_jobs(&self) -> (f64, usize) {
        (0.7, (self.services.len() / 4).min(100))
    }

    fn plan(&mut self, sort: JobSort, busy: &HashSet<Lane>, rng: &mut Rng) -> Job {
        let mut numbers = std::iter::repeat_with(|| self.popular.block(rng));
        let number = numbers.find(|it| !busy.contains(it)).expect("it goes on for ever");
        let steps = match sort {
            JobSort::Main if rng.random_bool(0.03) => self.change_policy(number),
            JobSort::Main => self.move_service(number, rng),
            JobSort::Routine => vec![self.routine(number, rng)],
            JobSort::Fault => self.null_route(number, rng),
            JobSort::Broad => return Job::free(self.broad(rng)),
        };
        Job::in_lane(number, steps)
    }

    fn boxed_clone(&self) -> Box<dyn Planner> {
        Box::new(self.clone())
    }
}
