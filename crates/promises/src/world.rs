//! The network under test, and the changes that are made to it.
//!
//! It has three islands, which deny each other's traffic. The **fabric** has 10 leaves, linked in
//! pairs, under 4 spines, with IPv6, a leak and tunnels. The **ring** takes the timed changes, so
//! that their true order is all that its faults depend on. In the **branch**, all traffic of `near`
//! goes through `far`, which is made a blind spot, and the clock of `tardy` is a day behind.

use crate::incident::{Incident, UnderWay};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

pub const LEAVES: usize = 10;
pub const SPINES: usize = 4;
pub const RING: usize = 6;
const BRANCH: &str = "10.200.0.0/16";
/// The cluster's default.
pub const CLOCK_ERROR_US: u64 = 1000;

/// What a run has in it. Rewrites, intents and ungated changes each turn some shortcuts off.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Mix {
    /// Everything
    #[default]
    Full,
    /// No tunnels, leaks or intents
    Plain,
    /// No tunnels or leaks, and every change goes through the gate
    Gated,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Switch {
    Leaf(usize),
    Spine(usize),
    Ring(usize),
    Near,
    Far,
    Tardy,
}

impl Switch {
    pub fn name(self) -> String {
        match self {
            Switch::Leaf(n) => format!("leaf{n}"),
            Switch::Spine(n) => format!("spine{n}"),
            Switch::Ring(n) => format!("ring{n}"),
            Switch::Near => "near".into(),
            Switch::Far => "far".into(),
            Switch::Tardy => "tardy".into(),
        }
    }

    pub fn fabric() -> impl Iterator<Item = Switch> {
        (0..LEAVES).map(Switch::Leaf).chain((0..SPINES).map(Switch::Spine))
    }

    fn all() -> impl Iterator<Item = Switch> {
        let branch = [Switch::Near, Switch::Far, Switch::Tardy];
        Switch::fabric().chain((0..RING).map(Switch::Ring)).chain(branch)
    }

    /// The operations that give an empty switch its healthy tables.
    pub fn tables(self, mix: Mix) -> Vec<Value> {
        let denied = |vrf| ["0.0.0.0/0", "::/0"].map(|dst| route(vrf, dst, json!("deny")));
        let timed = match self {
            Switch::Leaf(_) | Switch::Spine(_) => {
                let routes = Destination::all(mix).map(|it| it.healthy(self));
                return routes.chain(denied("timed")).chain([uplinks(0..SPINES)]).collect();
            }
            Switch::Ring(at) => (0..RING)
                .map(|owner| ring_route(owner, if owner == at { "h" } else { "cw" }))
                .chain([route("timed", BRANCH, json!("deny"))])
                .collect(),
            Switch::Near | Switch::Far | Switch::Tardy => {
                let port = if self == Switch::Near { "a" } else { "h" };
                vec![branch_route(port), route("timed", "10.96.0.0/12", json!("deny"))]
            }
        };
        timed.into_iter().chain(["default", "blue", "red"].into_iter().flat_map(denied)).collect()
    }
}

pub fn network_file() -> Value {
    let switch = |it: Switch| match it {
        Switch::Spine(_) => json!({"name": it.name(), "transit": true}),
        _ => json!({"name": it.name(), "edge_ports": ["h"]}),
    };
    let mut links = Vec::new();
    for leaf in 0..LEAVES {
        links.extend((0..SPINES).map(|spine| uplink(leaf, spine)));
        if leaf % 2 == 0 {
            links.push(json!([format!("leaf{leaf}"), "side", format!("leaf{}", leaf + 1), "side"]));
        }
    }
    let ring = |n| Switch::Ring(n % RING).name();
    links.extend((0..RING).map(|n| json!([ring(n), "cw", ring(n + 1), "ccw"])));
    links.extend(["a", "b"].map(|port| json!(["near", port, "far", port])));
    let switches: Vec<Value> = Switch::all().map(switch).collect();
    json!({"vrfs": ["default", "blue", "red", "timed"], "switches": switches, "links": links})
}

pub fn uplink(leaf: usize, spine: usize) -> Value {
    json!([
        format!("leaf{leaf}"),
        format!("up{spine}"),
        format!("spine{spine}"),
        format!("l{leaf}")
    ])
}

pub fn base(mix: Mix) -> Vec<String> {
    Switch::all()
        .map(|it| json!({"switch": it.name(), "ops": it.tables(mix)}).to_string())
        .collect()
}

fn route(vrf: &str, dst: &str, action: Value) -> Value {
    json!({"op": "set_route", "vrf": vrf, "dst": dst, "action": action})
}

fn uplinks(spines: impl IntoIterator<Item = usize>) -> Value {
    let ports: Vec<String> = spines.into_iter().map(|spine| format!("up{spine}")).collect();
    json!({"op": "set_group", "id": "up", "ports": ports})
}

pub fn ring_route(owner: usize, port: &str) -> Value {
    route("timed", &format!("10.{}.0.0/16", 100 + owner), json!({"ports": [port]}))
}

pub fn branch_route(port: &str) -> Value {
    route("timed", BRANCH, json!({"ports": [port]}))
}

#[derive(Clone, Copy)]
enum DestinationSort {
    Wide,
    /// Inside another leaf's wide one.
    Narrow,
    Six,
    Blue,
    /// Looked up in `default`.
    Leaked,
    TunnelEnd,
    Tenant,
}

#[derive(Clone, Copy)]
struct Destination {
    sort: DestinationSort,
    owner: usize,
}

impl Destination {
    /// The one that the gated clients fight over.
    const HOT: Destination = Destination { sort: DestinationSort::Wide, owner: 0 };

    fn all(mix: Mix) -> impl Iterator<Item = Destination> {
        use DestinationSort::{Blue, Leaked, Narrow, Six, Tenant, TunnelEnd, Wide};
        let of = |sort, owners| (0..owners).map(move |owner| Destination { sort, owner });
        let plain = [Wide, Narrow, Six, Blue].into_iter().flat_map(move |sort| of(sort, LEAVES));
        let rewritten = if mix == Mix::Full { 2 } else { 0 };
        plain.chain(
            [Leaked, TunnelEnd, Tenant].into_iter().flat_map(move |sort| of(sort, rewritten)),
        )
    }

    fn key(self) -> (&'static str, String) {
        let (n, next) = (self.owner, (self.owner + 1) % LEAVES);
        match self.sort {
            DestinationSort::Wide => ("default", format!("10.{n}.0.0/16")),
            DestinationSort::Narrow => ("default", format!("10.{next}.1.0/24")),
            DestinationSort::Six => ("default", format!("2001:db8:{n}::/48")),
            DestinationSort::Blue => ("blue", format!("10.{n}.0.0/16")),
            DestinationSort::Leaked => ("blue", format!("10.{next}.1.0/24")),
            DestinationSort::TunnelEnd => ("default", format!("10.255.0.{n}")),
            DestinationSort::Tenant => ("red", format!("192.168.{n}.0/24")),
        }
    }

    fn set(self, action: Value) -> Value {
        let (vrf, dst) = self.key();
        route(vrf, &dst, action)
    }

    fn healthy(self, at: Switch) -> Value {
        let is_home = at == Switch::Leaf(self.owner);
        self.set(match (self.sort, at) {
            (DestinationSort::Leaked, _) => json!({"lookup": "default"}),
            (_, Switch::Spine(_)) => json!({"ports": [format!("l{}", self.owner)]}),
            (DestinationSort::TunnelEnd, _) if is_home => json!("decap"),
            _ if is_home => json!({"ports": ["h"]}),
            (DestinationSort::Tenant, _) => {
                json!({"encap": {"type": "vxlan", "dst": format!("10.255.0.{}", self.owner)}})
            }
            _ => json!({"group": "up"}),
        })
    }
}

/// Draws the changes of one switch of the fabric. It soon mends what it breaks, since no change
/// could bring a new fault to a network that had them all.
pub struct Author {
    pub switch: Switch,
    mix: Mix,
    rng: ChaCha8Rng,
    repairs: Vec<Value>,
    under_way: UnderWay,
    /// The incident whose part it has played, and not yet taken back.
    joined: Option<Incident>,
}

impl Author {
    pub fn new(switch: Switch, mix: Mix, under_way: UnderWay, rng: &mut impl Rng) -> Author {
        let rng = ChaCha8Rng::from_rng(rng);
        Author { switch, mix, rng, repairs: Vec::new(), under_way, joined: None }
    }

    pub fn change(&mut self, seq: u64) -> Value {
        let count = if self.rng.random_ratio(1, 8) { self.rng.random_range(0..4) } else { 1 };
        let mut ops: Vec<Value> = (0..count).map(|_| self.op()).collect();
        if self.joined != self.under_way.get() {
            ops.extend(self.joined.into_iter().flat_map(|it| it.ops(self.switch, true)));
            self.joined = self.under_way.get();
            ops.extend(self.joined.into_iter().flat_map(|it| it.ops(self.switch, false)));
        }
        let mut change = json!({"switch": self.switch.name(), "seq": seq, "ops": ops});
        if self.rng.random_ratio(1, 12) {
            let kind = ["loop", "black_hole", "inconsistent"].choose(&mut self.rng);
            let dst = ["10.0.0.0/8", "10.0.0.0/14"].choose(&mut self.rng);
            change["expect"] = json!([{"kind": kind, "match": {"dst": dst}}]);
        }
        change
    }

    /// Sends the hot destination through the leaf's neighbour, which loops if that does the same.
    pub fn detour(&mut self, seq: u64) -> Value {
        let op = match self.rng.random_bool(0.5) {
            true => Destination::HOT.set(json!({"ports": ["side"]})),
            false => Destination::HOT.healthy(self.switch),
        };
        json!({"switch": self.switch.name(), "seq": seq, "ops": [op]})
    }

    fn op(&mut self) -> Value {
        if self.rng.random_bool(0.6)
            && let Some(repair) = self.repairs.pop()
        {
            return repair;
        }
        let rng = &mut self.rng;
        let destination = Destination::all(self.mix).choose(rng).expect("there are some");
        let (vrf, dst) = destination.key();
        let port = match self.switch {
            Switch::Spine(_) => format!("l{}", rng.random_range(0..LEAVES)),
            _ => format!("up{}", rng.random_range(0..SPINES)),
        };
        let healthy = destination.healthy(self.switch);
        let (op, repair) = match rng.random_range(0..24) {
            0..4 => (destination.set(json!({"ports": [port]})), healthy),
            4 => (destination.set(json!({"ports": [port, "side"]})), healthy),
            5 => (destination.set(json!(["discard", "deny", "deliver"].choose(rng))), healthy),
            6 => (json!({"op": "delete_route", "vrf": vrf, "dst": dst}), healthy),
            7 | 8 => {
                let id = format!("acl{}", rng.random_range(0..3));
                let dst = [dst.as_str(), "10.0.0.0/8"].choose(rng).copied();
                let matching = json!({"vrf": vrf, "dst": dst, "proto": 6, "dport": [20, 23]});
                let filter = json!({"op": "set_filter", "id": id, "priority": 5, "action": "deny",
                    "stage": (["in", "out"].choose(rng)), "ports": [port], "match": matching});
                (filter, json!({"op": "delete_filter", "id": id}))
            }
            9 => {
                let state = |up| json!({"op": "set_port", "port": port, "up": up});
                (state(false), state(true))
            }
            10 => (uplinks((0..SPINES).filter(|_| rng.random_bool(0.6))), uplinks(0..SPINES)),
            11 => (
                route("default", "10.0.0.0/8", json!({"ports": [port]})),
                json!({"op": "delete_route", "dst": "10.0.0.0/8"}),
            ),
            12..16 => {
                let host = format!("10.{}.7.{}", rng.random_range(0..LEAVES), rng.random::<u8>());
                let set = route("default", &host, json!({"ports": [port]}));
                (set, json!({"op": "delete_route", "dst": host}))
            }
            _ => return healthy,
        };
        self.repairs.push(repair);
        op
    }
}

/// Up to three intents about the fabric.
pub fn intents(rng: &mut impl Rng) -> Vec<Value> {
    let intent = |id: usize, rng: &mut dyn RngCore| {
        let owner = rng.random_range(0..LEAVES);
        let matching = json!({"vrf": "default", "dst": format!("10.{owner}.128.0/17")});
        let mut intent = match rng.random_range(0..4) {
            0 => json!({"must": "avoid", "via": [{"switch": format!("leaf{}", owner ^ 1)}]}),
            1 => json!({"must": "spread", "ports": 2}),
            2 => json!({"must": "agree"}),
            _ => json!({"must": "reach", "to": [{"switch": format!("leaf{owner}")}]}),
        };
        intent["id"] = json!(format!("intent{id}"));
        (intent["from"], intent["match"]) = (json!([{"switch": "leaf*"}]), matching);
        intent
    };
    (0..rng.random_range(0..4)).map(|id| intent(id, rng)).collect()
}
