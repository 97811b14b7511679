//! What OpenConfig says of a switch's interfaces and subinterfaces, and what that makes of its ports.

use std::collections::BTreeMap;

use hopcheck_model::{Family, Hook, Match, Name, Op, Port, PortSet, Prefix, Stage, Unmodelled};

use crate::gnmi::{Edit, Notification, Path, Paths, without_module};
use crate::names::Names;

const STATUS: &str = "interfaces/interface[name=*]/state/oper-status";
const SUBINTERFACE_STATUS: &str =
    "interfaces/interface[name=*]/subinterfaces/subinterface[index=*]/state/oper-status";

/// A leaf that can stop packets on an interface that is up.
struct Limit {
    path: &'static str,
    harmless: &'static [&'static str],
    stage: Stage,
    family: Option<Family>,
    what: &'static str,
}

const LIMITS: [Limit; 6] = [
    Limit {
        path: "interfaces/interface[name=*]/state/forwarding-viable",
        harmless: &["true"],
        stage: Stage::Out,
        family: None,
        what: "aren't viable for forwarding",
    },
    Limit {
        path: "interfaces/interface[name=*]/state/loopback-mode",
        harmless: &["NONE", "false"],
        stage: Stage::In,
        family: None,
        what: "are looped back",
    },
    Limit {
        path: "interfaces/interface[name=*]/subinterfaces/subinterface[index=*]/ipv4/state/enabled",
        harmless: &["true"],
        stage: Stage::In,
        family: Some(Family::V4),
        what: "have IPv4 turned off",
    },
    Limit {
        path: "interfaces/interface[name=*]/subinterfaces/subinterface[index=*]/ipv6/state/enabled",
        harmless: &["true"],
        stage: Stage::In,
        family: Some(Family::V6),
        what: "have IPv6 turned off",
    },
    Limit {
        path: "interfaces/interface[name=*]/subinterfaces/subinterface[index=*]/ipv4/urpf/state/enabled",
        harmless: &["false"],
        stage: Stage::In,
        family: Some(Family::V4),
        what: "check IPv4 sources",
    },
    Limit {
        path: "interfaces/interface[name=*]/subinterfaces/subinterface[index=*]/ipv6/urpf/state/enabled",
        harmless: &["false"],
        stage: Stage::In,
        family: Some(Family::V6),
        what: "check IPv6 sources",
    },
];

pub fn paths() -> Paths {
    Paths { needed: vec![STATUS], optional: vec![SUBINTERFACE_STATUS] }
}

pub fn limit_paths() -> impl Iterator<Item = &'static str> {
    LIMITS.iter().map(|it| it.path)
}

/// An interface's name, and the index of a subinterface.
type Place = (String, Option<String>);

/// The leaves' values, by their paths and places.
#[derive(Default)]
pub struct Interfaces(BTreeMap<&'static str, BTreeMap<Place, Option<String>>>);

impl Notification {
    pub fn of_port(interface: &str, is_up: bool) -> Self {
        Self::of(&STATUS.replace('*', interface), &[("", if is_up { "UP" } else { "DOWN" })])
    }
}

impl Interfaces {
    /// Says whether the path bears on them. One that stops short of a leaf names a subtree, whose
    /// states are then no longer known.
    pub(crate) fn handle(&mut self, path: &Path, edit: &Edit) -> bool {
        let [name, index] = [1, 3].map(|at| path.elems.get(at).and_then(|it| it.key()));
        let mut bears = false;
        for leaf in [STATUS, SUBINTERFACE_STATUS].into_iter().chain(limit_paths()) {
            let mut steps = leaf.split('/').map(|it| it.split('[').next().unwrap_or(it));
            if !path.elems.iter().all(|it| steps.next() == Some(&it.name)) {
                continue;
            }
            bears = true;
            let values = self.0.entry(leaf).or_default();
            if let (Some(name), Edit::Set { value, .. }, None) = (&name, edit, steps.next()) {
                let value = value.as_deref().map(|it| without_module(it).into());
                values.insert((name.clone(), index.clone()), value);
                continue;
            }
            let is_within = |place: &Place| {
                name.as_ref().is_none_or(|it| *it == place.0)
                    && (index.is_none() || index == place.1)
            };
            match leaf {
                // Some switches tell of no subinterface 0, so one that has gone must stay apart from that.
                SUBINTERFACE_STATUS => {
                    values.iter_mut().filter(|it| is_within(it.0)).for_each(|it| *it.1 = None);
                }
                _ => values.retain(|place, _| !is_within(place)),
            }
        }
        bears
    }

    /// A port whose state isn't known counts as up, and whatever crosses it is in doubt. An interface
    /// that is no port gets its state too, which is then right as soon as an edit makes it one.
    pub fn rules(&self, switch: &str, names: &Names) -> Vec<Op> {
        let own_states = self.states(switch, names);
        let mut states = BTreeMap::<Name, Option<bool>>::new();
        for (own, &is_up) in &own_states {
            if !names.is_taken(own, |it| own_states.contains_key(it)) {
                let state = states.entry(names.port(own)).or_insert(is_up);
                *state = is_up.filter(|_| *state == is_up);
            }
        }
        let is_unknown = |&port: &&Name| states.entry(port.clone()).or_default().is_none();
        let unknown: PortSet = names.ports_of(switch).keys().filter(is_unknown).cloned().collect();
        let doubts = [(Stage::In, "ports in"), (Stage::Out, "ports out")].map(|(stage, id)| {
            let why = "gNMI hasn't told whether these ports are up";
            doubt(id.into(), Match::ANY, (stage, unknown.clone()), why.into())
        });
        let set = |(port, is_up)| Op::SetPort { port, up: is_up != Some(false) };
        let doubts = doubts.into_iter().filter(|_| !unknown.is_empty());
        states.into_iter().map(set).chain(doubts).collect()
    }

    /// Whether each passes packets, if that is known, by the switch's own names.
    fn states(&self, switch: &str, names: &Names) -> BTreeMap<String, Option<bool>> {
        let all = |leaf| self.0.get(leaf).into_iter().flatten().map(|it| (it.0, is_up(it.1)));
        let physical = BTreeMap::from_iter(all(STATUS).map(|(at, is_up)| (at.0.clone(), is_up)));
        let has_first = |name: &String| {
            let first = (name.clone(), Some("0".into()));
            self.0.get(SUBINTERFACE_STATUS).is_some_and(|it| it.contains_key(&first))
        };
        let mut states = physical.clone();
        let mut lower = |own: String, to| {
            let state = states.entry(own).or_insert(to);
            *state = both(*state, to);
        };
        for ((name, index), is_up) in all(SUBINTERFACE_STATUS) {
            let own = format!("{name}.{}", index.as_deref().unwrap_or_default());
            let parent = physical.get(name).copied().flatten();
            let is_a_port = names.ports_of(switch).contains_key(&names.port(&own));
            match index.as_deref() {
                _ if is_a_port => lower(own, both(parent, is_up)),
                Some("0") => lower(name.clone(), both(parent, is_up)),
                // The port's traffic may well ride on this one.
                _ if !has_first(name) && is_up != Some(true) => lower(name.clone(), None),
                _ => {}
            }
        }
        states
    }

    /// The doubts for links that are up, and may still stop packets. Hosts may send anything at an edge port.
    pub fn limits(&self, switch: &str, names: &Names, is_used: impl Fn(Family) -> bool) -> Vec<Op> {
        let ports = names.ports_of(switch);
        let of_limit = |limit: &Limit| {
            let is_set = |value: &Option<String>| {
                !limit.harmless.iter().any(|it| value.as_deref() == Some(it))
            };
            let set = self.0.get(limit.path)?.iter().filter(|it| is_set(it.1));
            let mut limited = Vec::new();
            for ((name, index), _) in set {
                let stem = format!("{name}.{}", index.as_deref().unwrap_or_default());
                let spellings = names
                    .ports
                    .keys()
                    .map(String::as_str)
                    .chain(ports.keys().map(|it| it.as_str()));
                let own = spellings
                    .filter(|it| if index.is_some() { *it == stem } else { it.starts_with(&stem) });
                let mut own = Vec::from_iter(own.map(|it| names.port(it)));
                if index.is_none() || own.is_empty() {
                    own.push(names.port(name));
                }
                limited.extend(own);
            }
            limited.retain(|it| match ports.get(it) {
                Some(Port::Edge) => limit.stage == Stage::Out,
                other => other.is_some(),
            });
            let matching =
                Match { dst: limit.family.map(|it| Prefix::all(it).into()), ..Match::ANY };
            let (id, why) =
                (format!("ports that {}", limit.what), format!("these ports {}", limit.what));
            (!limited.is_empty() && limit.family.is_none_or(&is_used)).then(|| {
                doubt(id.into(), matching, (limit.stage, limited.into_iter().collect()), why)
            })
        };
        LIMITS.iter().filter_map(of_limit).collect()
    }
}

fn is_up(status: &Option<String>) -> Option<bool> {
    match status.as_deref()? {
        "UP" => Some(true),
        "DOWN" | "LOWER_LAYER_DOWN" | "NOT_PRESENT" | "TESTING" | "DORMANT" => Some(false),
        _ => None,
    }
}

fn both(one: Option<bool>, other: Option<bool>) -> Option<bool> {
    if [one, other].contains(&Some(false)) { Some(false) } else { one.and(other) }
}

fn doubt(id: Name, matching: Match, (stage, ports): (Stage, PortSet), why: String) -> Op {
    let hook = Some(Hook::Filter { stage, priority: i32::MAX.into(), ports: Some(ports) });
    Op::SetUnmodelled(Unmodelled { id, matching, hook, why }.into())
}
