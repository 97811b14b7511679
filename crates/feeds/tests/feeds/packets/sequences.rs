//! Random sequences of routes, shuts, openings and undos by hand, on one import with no agent.
//!
//! Each step is installed as it is written, unless the gate would turn it down for something that the
//! tables can't show. Then real packets must end where the tables say, unless those are in doubt.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_engine::{Blind, Engine};
use hopcheck_feeds::Format;
use hopcheck_model::{
    Action, Change, Expect, Family, Inverse, Kind, Match, Op, Prefix, Scope, Seq,
};
use hopcheck_model::{Step, SwitchId, VrfId};
use hopcheck_needs::needs;

use super::linux::{LINKS, Lab, ROUTERS, addresses};
use super::{Draw, Tally, seeds};
use crate::{Model, folder};

const STEPS: u32 = 16;
/// After each step. All of a lab's must be fewer than a thousand, to be new flows.
const PROBES: u32 = 50;

const PORTS: [&str; 4] = ["e0", "e1", "l0", "l1"];

type Ports = Vec<&'static str>;

/// Two routers. The test is their routing daemon.
struct Routers {
    lab: Lab,
    shut: BTreeSet<(usize, &'static str)>,
    /// Each route that the daemon has had since the dump, with its ports, and whether it still does.
    daemon: BTreeMap<(usize, Prefix), (Ports, bool)>,
}

fn any_route(draw: &mut Draw) -> (Prefix, Ports) {
    let is_v6 = draw.chance(0.4);
    let dst = if draw.chance(0.2) {
        ["0.0.0.0/0", "::/0"][usize::from(is_v6)].into()
    } else {
        draw.prefix(is_v6)
    };
    let all = ["e0", "e1", "e0", "l0", "l1", "l1", "l0 l1", "e0 l1"];
    (dst.parse().unwrap(), draw.one_of(&all).split(' ').collect())
}

fn set_route(dst: Prefix, ports: &[&str]) -> Op {
    Op::SetRoute { vrf: VrfId(0), dst, action: Action::Ports(ports.iter().collect()) }
}

fn set_port(port: &str, up: bool) -> Op {
    Op::SetPort { port: port.into(), up }
}

impl Routers {
    fn is_up(&self, port: &'static str) -> bool {
        (0..2).all(|it| !self.shut.contains(&(it, port)))
    }

    /// With no ports, it deletes the route.
    fn route(&mut self, router: usize, dst: Prefix, ports: &[&str], protocol: &str) {
        let is_v6 = dst.family() == Family::V6;
        let hop = |it: &&str| format!(" nexthop via {} dev {it}", addresses(router, it, is_v6).2);
        let (ip, hops) =
            (if is_v6 { "ip -6" } else { "ip -4" }, String::from_iter(ports.iter().map(hop)));
        let add = format!("{ip} route add {dst} proto {protocol}{hops}");
        let lines = [format!("{ip} route flush exact {dst}"), add];
        self.lab.install(router, &lines[..1 + usize::from(!ports.is_empty())]);
    }

    fn set_port(&mut self, router: usize, port: &'static str, up: bool) {
        _ = if up { self.shut.remove(&(router, port)) } else { self.shut.insert((router, port)) };
        self.lab
            .install(router, &[format!("ip link set {port} {}", if up { "up" } else { "down" })]);
        self.lab.await_link(port, self.is_up(port));
        for ((router, dst), (mut ports, is_kept)) in self.daemon.clone() {
            if is_kept && ports.contains(&port) {
                ports.retain(|it| self.is_up(it));
                self.route(router, dst, &ports, "bgp");
            }
        }
    }

    /// Whether the kernel would take each of the step's routes.
    fn can_install(&self, step: &Step) -> bool {
        step.ops().all(|(switch, op)| {
            let Op::SetRoute { action: Action::Ports(ports), .. } = op else { return true };
            ports.iter().all(|port| {
                let sets = |up| step.ops().any(|it| it == (switch, &set_port(port, up)));
                let is_open = sets(true)
                    || !sets(false) && !self.shut.iter().any(|it| *it == (switch.index(), port));
                is_open && PORTS.contains(&port)
            })
        })
    }

    fn install(&mut self, step: &Step) {
        let name = |port: &str| PORTS.into_iter().find(|it| *it == port).unwrap();
        for (switch, op) in step.ops() {
            if let Op::SetPort { port, up } = op {
                self.set_port(switch.index(), name(port), *up);
            }
        }
        for (router, op) in step.ops().map(|it| (it.0.index(), it.1)) {
            // A link's own subnets come and go with it.
            let Some((_, dst)) = op.route().filter(|it| !is_a_links(it.1)) else { continue };
            let mut ports = match op {
                Op::SetRoute { action: Action::Ports(all), .. } => {
                    Vec::from_iter(all.iter().map(name))
                }
                _ => Vec::new(),
            };
            // A route that is put back as it was dumped is the daemon's again.
            let is_the_daemons =
                self.daemon.get_mut(&(router, dst)).is_some_and(|(dumped, is_kept)| {
                    *is_kept = *dumped == ports;
                    *is_kept
                });
            ports.retain(|it| !is_the_daemons || self.is_up(it));
            self.route(router, dst, &ports, if is_the_daemons { "bgp" } else { "static" });
        }
    }
}

fn is_a_links(dst: Prefix) -> bool {
    ["172.16.0.0/16", "fd16::/16"].iter().any(|it| it.parse::<Prefix>().unwrap().covers(dst))
}

fn configured(draw: &mut Draw) -> Routers {
    let mut all = Routers { lab: Lab::new(), shut: BTreeSet::new(), daemon: BTreeMap::new() };
    for router in 0..2 {
        let settings = "cd /proc/sys/net; echo 1 | tee ipv6/conf/*/keep_addr_on_down; \
            echo <0|0|1> | tee ipv?/conf/*/ignore_routes_with_linkdown";
        let line = format!("({}) >/dev/null", draw.fill(settings));
        all.lab.install(router, &[line]);
        let has_daemon = draw.chance(0.5);
        for (dst, ports) in BTreeMap::from_iter((0..10).map(|_| any_route(draw))) {
            let is_the_daemons = has_daemon && draw.chance(0.7);
            all.route(router, dst, &ports, if is_the_daemons { "bgp" } else { "static" });
            all.daemon.extend(is_the_daemons.then_some(((router, dst), (ports, true))));
        }
    }
    for router in Vec::from_iter((0..2).filter(|_| draw.chance(0.4))) {
        all.set_port(router, "l1", false);
    }
    // What a daemon would learn over a link that comes up is in no dump.
    let is_up = all.is_up("l1");
    all.daemon.values_mut().for_each(|it| it.0.retain(|&it| is_up || it != "l1"));
    all.daemon.retain(|_, it| !it.0.is_empty());
    all
}

fn change(router: usize, ops: Vec<Op>) -> Change {
    let kinds = [Kind::Loop, Kind::BlackHole, Kind::Inconsistent, Kind::Intent];
    let expect = kinds.map(|kind| Expect { kind, matching: Match::ANY, intent: None }).into();
    Change { expect, ..Change::new(SwitchId(router as _), Seq(1), ops) }
}

/// A port's change, perhaps with the routes that have only that port.
fn port_change(draw: &mut Draw, model: &Model, router: usize, port: &str, up: bool) -> Change {
    let mut ops = vec![set_port(port, up)];
    let own = Action::Ports([port].into_iter().collect());
    let routes = model.import.base[&SwitchId(router as _)].routes.iter();
    let has_routes = draw.chance(0.5);
    for (&(vrf, dst), _) in
        routes.filter(|it| has_routes && *it.1 == own && !(up && is_a_links(it.0.1)))
    {
        ops.push(if up && draw.chance(0.7) {
            set_route(dst, &[port])
        } else {
            Op::DeleteRoute { vrf, dst }
        });
    }
    change(router, ops)
}

fn any_step(draw: &mut Draw, model: &Model, routers: &Routers) -> Step {
    let (router, port, (dst, ports)) = (draw.below(2), draw.one_of(&LINKS), any_route(draw));
    let changes = match draw.below(10) {
        0..3 => vec![change(router, vec![set_route(dst, &ports)])],
        3 => vec![change(router, vec![Op::DeleteRoute { vrf: VrfId(0), dst }])],
        4..8 => {
            let up = routers.shut.contains(&(router, port));
            vec![port_change(draw, model, router, port, up)]
        }
        _ => Vec::from_iter(
            (0..2).map(|it| port_change(draw, model, it, port, !routers.is_up(port))),
        ),
    };
    Step { changes: changes.into(), ..Step::default() }
}

fn try_seed(seed: u64, tally: &mut Tally, counts: &mut BTreeMap<&str, usize>) {
    let draw = &mut Draw::new(seed);
    let mut routers = configured(draw);
    let mut files = routers.lab.dump(seed % 2 == 1);
    files.extend(routers.lab.dump_ipv6_settings());
    let cabling = r#"{"links": [["r1", "l0", "r2", "l0"], ["r1", "l1", "r2", "l1"]]}"#;
    files.push(("cabling.json".into(), cabling.into()));
    let mut model = Model::of_folder(Format::Linux, folder(&files).path()).unwrap();
    let mut engine = Engine::new(model.import.network.clone().into(), Scope::everything());
    for (&switch, tables) in &model.import.base {
        engine.follow(switch);
        engine.load(switch, &tables.to_ops());
    }
    engine.finish_load();
    let mut undo = None::<Step>;
    for round in 0..STEPS {
        let undo_of_last = undo.take().filter(|_| draw.chance(0.3));
        let is_an_undo = undo_of_last.is_some();
        let step = undo_of_last.unwrap_or_else(|| any_step(draw, &model, &routers));
        if !routers.can_install(&step)
            || !is_an_undo && engine.doubt_by_hand(&step, [], &Blind::default()).is_some()
        {
            *counts.entry("turned down").or_default() += 1;
            continue;
        }
        let (inverse, judged) = (engine.inverse(&step), engine.judge(&step));
        // A few that are `unknown` are recorded all the same.
        if judged.doubt.is_some() && !is_an_undo && draw.chance(0.6) {
            engine.apply(&inverse);
            continue;
        }
        let sort = match step.changes[0].ops.first() {
            _ if is_an_undo => "undos",
            Some(Op::SetPort { up: true, .. }) => "openings",
            Some(Op::SetPort { .. }) => "shuts",
            _ => "routes",
        };
        *counts.entry(sort).or_default() += 1;
        // To undo the opening of a port that only lacked a carrier is no command of the router's.
        let is_real = |(at, op): (SwitchId, &Op)| match op {
            Op::SetPort { port, up } => {
                *up == routers.shut.iter().any(|it| *it == (at.index(), port.as_str()))
                    && *up == model.import.base[&at].down.contains(port)
            }
            _ => true,
        };
        let inverse_of = |change: &Change| {
            let mut inverse = Inverse::new(change, &model.import.base[&change.switch]);
            inverse.noter()(change);
            inverse.into_change(Seq(2), |_| true).0
        };
        let changes = step.changes.iter().map(inverse_of).collect();
        undo = step
            .ops()
            .all(is_real)
            .then_some(Step { changes, ..Step::default() })
            .filter(|_| !is_an_undo);
        routers.lab.installed +=
            &format!("# recorded, as one of the {sort}: {:?}\n", Vec::from_iter(step.ops()));
        routers.install(&step);
        for change in &step.changes {
            model = model.after_on(ROUTERS[change.switch.index()], &change.ops);
        }
        let story = &routers.lab.installed;
        assert_eq!(
            engine.unmodelled_switches(),
            model.oracle.unmodelled_switches(),
            "{story}seed {seed}"
        );
        let sent =
            routers.lab.probe_forwarding(draw, &model, round * PROBES..(round + 1) * PROBES, tally);
        sent.unwrap_or_else(|it| panic!("{story}seed {seed}: {it}"));
    }
}

#[needs("root", "ip", "nft", "iptables-legacy")]
#[test]
fn the_kernel_agrees_with_every_firm_answer_after_routes_ports_and_undos_by_hand() {
    let (mut tally, mut counts) = Default::default();
    // In the last, a port with no carrier is shut under a multipath route.
    seeds(16).chain([156]).for_each(|seed| try_seed(seed, &mut tally, &mut counts));
    println!("{counts:?}");
    tally.report("after changes by hand");
    assert!(counts.len() == 5 && counts.values().all(|&it| it >= 5));
}
