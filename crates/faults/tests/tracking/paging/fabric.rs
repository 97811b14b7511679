//! Three racks under two spines, and what a real network has beside those.

use hopcheck_model::{Edit, Expect, Judgement, Kind, Match, Prefix, SwitchId, json};
use serde_json::{Value, json};

use super::cases::Scene;
use super::world::{World, route, unroute};

pub const LEAVES: [&str; 3] = ["leaf1", "leaf2", "leaf3"];
pub const SPINES: [&str; 2] = ["spine1", "spine2"];
pub const RACKS: [&str; 3] = ["10.1.1.0/24", "10.1.2.0/24", "10.1.3.0/24"];
pub const AGGREGATE: &str = "10.1.0.0/16";
pub const VIP: &str = "203.0.113.7/32";
pub const TUNNELLED: [&str; 2] = ["172.16.0.0/16", "172.18.0.0/16"];

#[derive(Clone)]
pub struct Fabric {
    network: Value,
    pub tables: Vec<(&'static str, Vec<Value>)>,
}

pub fn via(dst: &str, ports: &[&str]) -> Value {
    route(dst, json!({"ports": ports}))
}

pub fn up(dst: &str) -> Value {
    via(dst, &["up1", "up2"])
}

pub fn tunnel(dst: &str) -> Value {
    route(dst, json!({"encap": {"type": "vxlan", "dst": "10.1.1.9"}}))
}

pub fn blocked_source(number: u32) -> String {
    format!("{}.{}.3.{}", 20 + number * 5 % 200, number * 7 % 256, number % 256)
}

pub fn expect(kind: Kind, dst: &str) -> Expect {
    let dst = Some(dst.parse::<Prefix>().unwrap().into());
    Expect { kind, matching: Match { dst, ..Match::ANY }, intent: None }
}

impl Fabric {
    pub fn new() -> Self {
        let leaves = LEAVES.map(|it| json!({"name": it, "edge_ports": ["h1", "h2"]}));
        let spines = SPINES.map(|it| json!({"name": it, "transit": true}));
        let links = (1..=3).flat_map(|leaf| {
            (1..=2).map(move |spine| {
                json!([
                    LEAVES[leaf - 1],
                    format!("up{spine}"),
                    SPINES[spine - 1],
                    format!("d{leaf}")
                ])
            })
        });
        let (switches, links) = ([&leaves[..], &spines].concat(), Vec::from_iter(links));
        let network = json!({"switches": switches, "links": links, "vrfs": ["default", "blue"]});
        let tables = LEAVES.into_iter().chain(SPINES).map(|it| (it, Vec::new())).collect();
        let own = Self { network, tables };
        (0..3).fold(own, |own, it| own.with(LEAVES[it], via(RACKS[it], &["h1"])))
    }

    /// A leaf has this route, and all others send its prefix there.
    pub fn with(mut self, leaf: &str, own: Value) -> Self {
        let (dst, down) = (own["dst"].as_str().unwrap(), leaf.replace("leaf", "d"));
        for (switch, ops) in &mut self.tables {
            ops.push(match *switch {
                _ if *switch == leaf => own.clone(),
                "spine1" | "spine2" => via(dst, &[&down]),
                _ => up(dst),
            });
        }
        self
    }

    pub fn with_vip(self) -> Self {
        self.with("leaf2", route(VIP, json!({"set": {"dst": "10.1.1.5"}})))
    }

    pub fn with_tunnels(mut self) -> Self {
        let entries = self.tables.iter_mut().filter(|it| !SPINES.contains(&it.0));
        entries.for_each(|(_, ops)| ops.extend(TUNNELLED.map(tunnel)));
        self
    }

    /// It has a default route to an ISP, behind an ACL against private addresses. Add it first.
    pub fn with_border(mut self) -> Self {
        let mut add = |list: &str, it| self.network[list].as_array_mut().unwrap().push(it);
        add("switches", json!({"name": "border", "edge_ports": ["isp"]}));
        add("links", json!(["border", "up1", "spine1", "b"]));
        add("links", json!(["border", "up2", "spine2", "b"]));
        for (switch, ops) in &mut self.tables {
            match SPINES.contains(switch) {
                true => ops.extend([via("0.0.0.0/0", &["b"]), route(AGGREGATE, "discard".into())]),
                false => ops.push(up("0.0.0.0/0")),
            }
        }
        let acl = json!({"op": "set_filter", "id": "private", "priority": 1, "stage": "out",
            "ports": ["isp"], "match": {"dst": "10.0.0.0/8"}, "action": "deny"});
        let own = [via("0.0.0.0/0", &["isp"]), acl].into_iter().chain(RACKS.map(up));
        self.tables.push(("border", own.collect()));
        self
    }

    /// leaf3 has a container bridge around the racks, which it declares and never announces.
    pub fn with_bridge(self) -> Self {
        let local = json!({"op": "set_local", "id": "bridge b", "dst": AGGREGATE, "link": true});
        self.and("leaf3", route(AGGREGATE, "deliver".into())).and("leaf3", local)
    }

    /// leaf1 admits to its rack only HTTPS that comes from its uplinks, and so none of its own packets.
    pub fn with_firewall(self) -> Self {
        let web = json!({"op": "set_filter", "id": "web", "priority": 20, "ports": ["up1", "up2"],
            "match": {"dport": 443}, "action": "permit"});
        let rest = json!({"op": "set_filter", "id": "rest", "priority": 10,
            "match": {"dst": RACKS[0]}, "action": "deny"});
        self.and("leaf1", web).and("leaf1", rest)
    }

    /// Every leaf leaks a prefix to the VRF blue, in which leaf1 has it.
    pub fn with_leak(mut self, dst: &str) -> Self {
        let blue = Self::new().with("leaf1", via(dst, &["h1"])).tables;
        for (switch, ops) in &mut self.tables {
            let own = blue.iter().find(|it| it.0 == *switch).and_then(|it| it.1.last().cloned());
            ops.push(in_blue(own.unwrap_or(up(dst))));
            ops.extend((!SPINES.contains(switch)).then(|| route(dst, json!({"lookup": "blue"}))));
        }
        self
    }

    /// leaf1 denies so many sources.
    pub fn with_blocklist(self, count: u32) -> Self {
        (0..count).map(blocked_source).fold(self, |own, src| {
            let deny = json!({"op": "set_filter", "id": src, "priority": 30, "match": {"src": src}, "action": "deny"});
            own.and("leaf1", deny)
        })
    }

    /// The VRF blue has the same routes.
    pub fn with_blue(mut self) -> Self {
        for (_, ops) in &mut self.tables {
            ops.extend(ops.clone().into_iter().map(in_blue));
        }
        self
    }

    pub fn and(mut self, switch: &str, op: Value) -> Self {
        self.tables.iter_mut().find(|it| it.0 == switch).unwrap().1.push(op);
        self
    }

    pub fn scene(&self) -> Scene {
        let network = json::parse_network(self.network.to_string().as_bytes()).unwrap();
        let world = World::of(network.into(), self.tables.clone(), 1, Default::default());
        let mut scene = Scene { world, ..Scene::new(Default::default()) };
        scene.settle();
        scene
    }

    /// Plays a scene with a sweep after each step, and with as few as can be.
    pub fn play(&self, play: impl Fn(&mut Play)) {
        for is_slow in [false, true] {
            println!("slowly: {is_slow}");
            play(&mut Play { scene: self.scene(), fabric: self.clone(), is_slow });
        }
    }
}

pub fn in_blue(mut op: Value) -> Value {
    op["vrf"] = "blue".into();
    op
}

pub struct Play {
    pub scene: Scene,
    fabric: Fabric,
    is_slow: bool,
}

impl Play {
    fn pause(&mut self, judgement: Judgement) -> Judgement {
        self.is_slow.then(|| self.scene.settle());
        judgement
    }

    pub fn change(&mut self, switch: &str, ops: impl Into<Vec<Value>>) -> Judgement {
        let judgement = self.scene.world.submit(switch, ops.into());
        self.pause(judgement)
    }

    pub fn mean(&mut self, switch: &str, ops: impl Into<Vec<Value>>, expect: Expect) {
        let judgement = self.scene.world.submit_with(switch, ops.into(), Some(expect));
        assert!(!self.pause(judgement).unexpected);
    }

    pub fn edit(&mut self, edit: Edit, expect: Option<Expect>) -> Judgement {
        let judgement = self.scene.world.edit(vec![edit], Vec::from_iter(expect));
        self.pause(judgement)
    }

    pub fn id(&self, switch: &str) -> SwitchId {
        self.scene.world.oracle.network().switch_id(switch).unwrap()
    }

    pub fn withdraw_everywhere(&mut self, dst: &str) {
        for (switch, _) in self.fabric.tables.clone() {
            self.change(switch, [unroute(dst)]);
        }
    }

    /// Sets the base's rules again, after which nothing may fire.
    pub fn mend(&mut self) {
        for (switch, ops) in self.fabric.tables.clone() {
            self.change(switch, ops);
        }
        self.assert_silent();
    }

    #[track_caller]
    pub fn assert_silent(&mut self) {
        assert_eq!(self.scene.settle(), 0, "{:#?}", self.scene.leader.paged);
    }

    /// The labels of the critical alerts that name a destination.
    pub fn pages_for(&mut self, dst: &str) -> Vec<String> {
        self.scene.settle();
        let own = self.scene.leader.paged.iter().filter(|(_, it)| {
            it["labels"]["severity"] == "critical"
                && it["annotations"]["destinations"].as_str().unwrap().contains(dst)
        });
        own.map(|(labels, _)| labels.clone()).collect()
    }

    #[track_caller]
    pub fn assert_pages(&mut self, dst: &str) {
        assert!(!self.pages_for(dst).is_empty(), "{dst}: {:#?}", self.scene.leader.paged);
    }
}
