//! The part of a router that the test writes: a few host routes, one chain of rules, and r1's second link.

use crate::agent::pair::Pair;
use serde_json::{Value, json};
use std::collections::BTreeMap;

/// They are numbered from 0, under a route for them all that stays.
pub const DSTS: usize = 5;
pub const PORTS: [u16; 2] = [53, 123];
const ALL_DSTS: &str = "10.7.0.0/24";

pub fn address(dst: usize) -> String {
    format!("10.7.0.{}", dst + 1)
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Hop {
    Up1,
    Up2,
    Host,
    Prohibit,
    Blackhole,
}

/// With no `dst` it is for them all, and with no `port` for any protocol.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Rule {
    pub dst: Option<usize>,
    pub port: Option<u16>,
    pub drops: bool,
}

#[derive(Clone, Debug)]
pub enum Write {
    Route(usize, Option<Hop>),
    Insert(Rule),
    /// By its place in the chain.
    DeleteRule(usize),
    Flush,
    Link(bool),
}

#[derive(Clone, Debug, PartialEq)]
pub struct State {
    pub routes: BTreeMap<usize, Hop>,
    pub rules: Vec<Rule>,
    /// The router hasn't shut its end of link 2.
    pub is_linked: bool,
}

impl Hop {
    pub fn action(self) -> Value {
        match self {
            Hop::Up1 => json!({"ports": ["up1"]}),
            Hop::Up2 => json!({"ports": ["up2"]}),
            Hop::Host => json!({"ports": ["host"]}),
            Hop::Prohibit => json!("deny"),
            Hop::Blackhole => json!("discard"),
        }
    }

    fn route_to(self, dst: &str) -> String {
        match self {
            Hop::Up1 => format!("{dst} via 10.2.1.2"),
            Hop::Up2 => format!("{dst} via 10.2.2.2"),
            Hop::Host => format!("{dst} via 10.1.2.10"),
            Hop::Prohibit => format!("prohibit {dst}"),
            Hop::Blackhole => format!("blackhole {dst}"),
        }
    }
}

impl Rule {
    fn prefix(self) -> String {
        self.dst.map_or(ALL_DSTS.into(), address)
    }

    fn text(self) -> String {
        let port = self.port.map_or(String::new(), |it| format!("udp dport {it} "));
        format!("ip daddr {} {port}{}", self.prefix(), if self.drops { "drop" } else { "accept" })
    }

    fn object(self) -> Value {
        let is = |protocol, field, right| {
            let left = json!({"payload": {"protocol": protocol, "field": field}});
            json!({"match": {"op": "==", "left": left, "right": right}})
        };
        let all = json!({"prefix": {"addr": "10.7.0.0", "len": 24}});
        let mut expr = vec![is("ip", "daddr", self.dst.map_or(all, |it| json!(address(it))))];
        expr.extend(self.port.map(|it| is("udp", "dport", json!(it))));
        expr.push(json!({ if self.drops { "drop" } else { "accept" }: null }));
        json!({"rule": {"family": "inet", "table": "t", "chain": "c", "expr": expr}})
    }

    fn parse(text: &str) -> Rule {
        let words = Vec::from_iter(text.split_whitespace());
        let dst = (0..DSTS).find(|&it| address(it) == words[2]);
        let port = (words[3] == "udp").then(|| words[5].parse().unwrap());
        Rule { dst, port, drops: words.contains(&"drop") }
    }
}

impl Write {
    /// As a controller would gate it. `id` is for a filter.
    pub fn op(&self, id: &str) -> Value {
        match *self {
            Write::Route(dst, None) => json!({"op": "delete_route", "dst": address(dst)}),
            Write::Route(dst, Some(hop)) => {
                json!({"op": "set_route", "dst": address(dst), "action": hop.action()})
            }
            Write::Insert(rule) => {
                let mut matching = json!({"dst": rule.prefix()});
                if let Some(port) = rule.port {
                    (matching["proto"], matching["dport"]) = (json!(17), json!(port));
                }
                json!({"op": "set_filter", "id": id, "priority": 0, "match": matching, "action": "deny"})
            }
            Write::Link(up) => json!({"op": "set_port", "port": "up2", "up": up}),
            Write::DeleteRule(_) | Write::Flush => unreachable!("it can't be written by hand"),
        }
    }

    /// Makes a change of the rules in nft's listing of them.
    pub fn edit(&self, listing: &mut Value) {
        let objects = listing["nftables"].as_array_mut().unwrap();
        let first = objects.iter().take_while(|it| it["rule"].is_null()).count();
        match *self {
            Write::Insert(rule) => objects.insert(first, rule.object()),
            Write::DeleteRule(place) if first + place < objects.len() => {
                objects.remove(first + place);
            }
            Write::Flush => objects.truncate(first),
            _ => {}
        }
    }
}

impl State {
    pub fn dumped(pair: &Pair, router: &str) -> State {
        let dump = pair.sh(router, "ip route; nft list chain inet t c; ip link show up2");
        let has = |route: String| {
            dump.lines().any(|it| format!("{it} ").starts_with(&format!("{route} ")))
        };
        let hop_of = |dst| {
            let all = [Hop::Up1, Hop::Up2, Hop::Host, Hop::Prohibit, Hop::Blackhole];
            Some((dst, all.into_iter().find(|it| has(it.route_to(&address(dst))))?))
        };
        State {
            routes: (0..DSTS).filter_map(hop_of).collect(),
            rules: dump.lines().filter(|it| it.contains("ip daddr")).map(Rule::parse).collect(),
            is_linked: dump.contains(",UP"),
        }
    }

    /// Does what the kernel would, and returns the command for it. `None` if it would be refused.
    pub fn apply(&mut self, write: &Write) -> Option<String> {
        Some(match *write {
            Write::Route(_, Some(Hop::Up2)) if !self.is_linked => return None,
            Write::Route(dst, Some(hop)) => {
                self.routes.insert(dst, hop);
                format!("ip route replace {}", hop.route_to(&address(dst)))
            }
            Write::Route(dst, None) => {
                format!("ip route del {}", self.routes.remove(&dst)?.route_to(&address(dst)))
            }
            Write::Insert(rule) => {
                self.rules.insert(0, rule);
                format!("nft insert rule inet t c {}", rule.text())
            }
            Write::DeleteRule(place) => {
                (place < self.rules.len()).then(|| self.rules.remove(place))?;
                let handles = "nft -a list chain inet t c | awk '/daddr/ { print $NF }'";
                format!("nft delete rule inet t c handle $({handles} | sed -n {}p)", place + 1)
            }
            Write::Flush => {
                self.rules.clear();
                "nft flush chain inet t c".into()
            }
            Write::Link(up) => {
                self.routes.retain(|_, hop| up || *hop != Hop::Up2);
                self.is_linked = up;
                format!("ip link set up2 {}", if up { "up" } else { "down" })
            }
        })
    }

    pub fn drops(&self, dst: usize, port: u16) -> bool {
        let matches =
            |it: &&Rule| it.dst.is_none_or(|it| it == dst) && it.port.is_none_or(|it| it == port);
        self.rules.iter().find(matches).is_some_and(|it| it.drops)
    }
}

/// One process makes several changes of routes, so that they come as a burst.
pub fn script(commands: &[String]) -> String {
    match commands.iter().map(|it| it.strip_prefix("ip ")).collect::<Option<Vec<_>>>() {
        Some(all) if all.len() > 1 => format!("printf '{}\\n' | ip -batch -", all.join("\\n")),
        _ => commands.join("; "),
    }
}
