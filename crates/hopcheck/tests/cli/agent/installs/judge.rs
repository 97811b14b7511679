//! Holds the cluster's record against the routers' states, and its traces against real packets.

use super::Tally;
use super::state::{DSTS, PORTS, State, address};
use crate::agent::pair::Pair;
use crate::harness::eventually;
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};
use std::net::UdpSocket;

fn flows() -> impl Iterator<Item = (usize, u16)> {
    (0..DSTS).flat_map(|dst| PORTS.map(|port| (dst, port)))
}

/// A router's recorded tables, as the last operation on each key.
#[derive(Default)]
pub struct Recorded {
    ops: BTreeMap<String, Value>,
    /// The keys that a controller has written, and no report has since.
    gated: BTreeSet<String>,
    /// A controller has written lowered filters, and no report has written any filter since.
    has_a_proposal: bool,
}

impl Recorded {
    pub fn now(pair: &Pair, router: &str) -> Recorded {
        let mut recorded = Recorded::default();
        pair.cluster
            .run("show", &[router], "")
            .json()
            .iter()
            .for_each(|it| recorded.apply(it, false));
        recorded
    }

    fn apply(&mut self, change: &Value, is_gated: bool) {
        let mut earlier = Recorded::default();
        for op in change["ops"].as_array().into_iter().flatten() {
            let Some((verb, kind)) = op["op"].as_str().unwrap().split_once('_') else {
                earlier = std::mem::take(self);
                continue;
            };
            let name = ["id", "dst", "port"].iter().find_map(|it| op[it].as_str());
            let key = format!("{kind} {}", name.unwrap_or_default());
            if kind == "filter" && change["resync"] != true {
                self.has_a_proposal = is_gated && (self.has_a_proposal || op["priority"] != 0);
            }
            self.ops.remove(&key);
            self.ops.extend((verb == "set").then(|| (key.clone(), op.clone())));
            self.gated.remove(&key);
            self.gated.extend(is_gated.then_some(key));
        }
        // A resync may repeat a gated value.
        let repeated =
            earlier.gated.into_iter().filter(|it| earlier.ops.get(it) == self.ops.get(it));
        self.gated.extend(repeated);
        self.has_a_proposal |= earlier.has_a_proposal;
    }

    fn of_kind(&self, kind: &str) -> impl Iterator<Item = (&String, &Value)> {
        self.ops.iter().filter(move |it| it.0.starts_with(kind))
    }

    /// By the lowered filters. The routers' rules look at nothing else.
    fn drops(&self, dst: usize, port: u16) -> bool {
        let matches = |filter: &&Value| {
            let Value::Object(fields) = &filter["match"] else { return true };
            let prefix = fields.get("dst").and_then(Value::as_str).unwrap_or("10.7.0.0/24");
            filter["ports"].as_array().is_none_or(|it| !it.is_empty())
                && ["10.7.0.0/24", &format!("{}/32", address(dst)), &address(dst)].contains(&prefix)
                && fields.get("dport").is_none_or(|it| *it == port)
        };
        let own = self.of_kind("filter ").map(|it| it.1).filter(|it| it["priority"] != 0);
        let first = own.filter(matches).max_by_key(|it| it["priority"].as_i64());
        first.is_some_and(|it| it["action"] == "deny")
    }

    /// Whether its routes and filters are this state's, but for gated values.
    fn shows(&self, state: &State) -> bool {
        let has_route = |dst| {
            let key = format!("route {}/32", address(dst));
            let recorded = self.ops.get(&key).map(|it| it["action"].clone());
            self.gated.contains(&key) || recorded == state.routes.get(&dst).map(|it| it.action())
        };
        (0..DSTS).all(has_route)
            && (self.has_a_proposal
                || flows().all(|(dst, port)| self.drops(dst, port) == state.drops(dst, port)))
    }

    /// Whether it is this state, with no gated value or doubt left. Only r1 shuts link 2.
    pub fn is_just(&self, state: &State, is_linked: bool) -> bool {
        self.shows(state)
            && self.ops.get("port up2").is_none_or(|it| it["up"] == true) == is_linked
            && self.of_kind("filter ").all(|it| it.1["priority"].as_i64() < Some(0))
            && self
                .of_kind("unmodelled pending")
                .chain(self.of_kind("unmodelled unchecked"))
                .count()
                == 0
    }
}

/// The router's cuts must show its states, in their order.
pub fn must_be_true_states(pair: &Pair, router: &str, mut states: &[State], done: &str) {
    let mut history =
        pair.cluster.run("history", &["--switch", router, "--limit", "10000"], "").json();
    history.sort_by_key(|it| it["seq"].as_u64());
    assert_eq!(history.last().unwrap()["seq"], pair.seq_of(router));
    let mut recorded = Recorded::default();
    for change in &history {
        recorded.apply(change, change["time_us"].is_null());
        let Some(place) = states.iter().position(|it| recorded.shows(it)) else {
            panic!("{done}{router} never had the cut after {change}")
        };
        states = &states[place..];
    }
}

/// Numbered packets from h1 to h2.
pub struct Probes {
    receivers: [UdpSocket; 2],
    last_number: u8,
    arrived: BTreeSet<u8>,
    lost: BTreeSet<u8>,
}

impl Probes {
    pub fn new(pair: &Pair) -> Probes {
        let receivers =
            PORTS.map(|it| pair.within("h2", || UdpSocket::bind(("0.0.0.0", it)).unwrap()));
        receivers.iter().for_each(|it| it.set_nonblocking(true).unwrap());
        Probes { receivers, last_number: 0, arrived: BTreeSet::new(), lost: BTreeSet::new() }
    }

    /// Sends one for each flow that has a firm trace. Those that it says are delivered must arrive.
    pub fn send_all(&mut self, pair: &Pair, tally: &mut Tally, done: &str) {
        for (dst, port) in flows() {
            let dst = address(dst);
            let flags = format!(
                "--from r1 --port host --dst {dst} --src 10.1.1.10 --proto 17 --dport {port}"
            );
            let trace = eventually("the routers are known", || {
                let trace = pair
                    .cluster
                    .run("trace", &Vec::from_iter(flags.split(' ')), "")
                    .json()
                    .pop()?;
                trace["blind_spots"].as_array().is_none_or(Vec::is_empty).then_some(trace)
            });
            self.last_number += 1;
            if trace["unmodelled"].as_array().is_some_and(|it| !it.is_empty()) {
                tally.unknown += 1;
            } else if trace["paths"][0]["end"] == "delivered" {
                let what = format!("{dst} gets a packet for port {port} after\n{done}");
                eventually(&what, || self.send(pair, &dst, port).then_some(()));
                tally.delivered += 1;
            } else {
                self.send(pair, &dst, port);
                self.lost.insert(self.last_number);
                tally.dropped += 1;
            }
        }
    }

    /// Says whether one with its number has arrived by now.
    fn send(&mut self, pair: &Pair, dst: &str, port: u16) -> bool {
        let mut payload = [self.last_number];
        pair.within("h1", || UdpSocket::bind("0.0.0.0:0")?.send_to(&payload, (dst, port))).unwrap();
        while self.receivers.iter().any(|it| it.recv(&mut payload).is_ok()) {
            self.arrived.insert(payload[0]);
        }
        self.arrived.contains(&self.last_number)
    }

    pub fn none_that_was_lost_has_arrived(&self, done: &str) {
        assert!(self.lost.is_disjoint(&self.arrived), "{done}{:?} {:?}", self.lost, self.arrived);
    }
}
