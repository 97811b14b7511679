//! Imports dumps, and follows packets through the result with the from-scratch checker.

mod by_hand;
mod cabling;
mod discovery;
mod eos;
mod firewall;
mod formats;
mod frr;
mod gateways;
mod junos;
mod kernel;
mod missing;
mod multipath;
mod nat;
mod nftables;
mod odd_text;
mod open_bugs;
mod openflow;
mod own_packets;
mod packets;
#[path = "../../../compare/tests/patience/mod.rs"]
mod patience;
mod ports;
mod reports;
mod reserves;
mod settings;
mod sonic;
mod suzieq;
mod tunnels;
mod unasked;
mod unread;
mod unused;
mod vendors;

use std::path::Path;

use hopcheck_feeds::linux::{Configuration, IpNextHop, IpRoute};
use hopcheck_feeds::{Directory, Format, Import, Lowered, Surroundings, import};
use hopcheck_model::{NamedHeader, Trace};
use hopcheck_oracle::Oracle;
use serde_json::{Value, json};

struct Model {
    import: Import,
    oracle: Oracle,
}

/// What these dumps are on a router with nothing to list.
const IDLE_DUMPS: [(&str, &str); 12] = [
    ("neigh.json", "[]"),
    ("fdb.json", "[]"),
    ("netconf.json", r#"[{"family": "inet", "interface": "all", "forwarding": true}]"#),
    ("sysctl4.txt", "net.ipv4.conf.all.arp_ignore = 0"),
    ("sysctl6.txt", "net.ipv6.conf.all.disable_ipv6 = 0"),
    (
        "rules.txt",
        "0: from all lookup local\n32766: from all lookup main\n32767: from all lookup default",
    ),
    ("nft.json", r#"{"nftables": []}"#),
    ("iptables.txt", ""),
    ("ip6tables.txt", ""),
    ("iptables-legacy.txt", ""),
    ("ip6tables-legacy.txt", ""),
    ("xfrm.txt", ""),
];

/// A test need give a dump only for the router on which it lists something.
fn folder(files: &[(impl AsRef<str>, impl AsRef<str>)]) -> tempfile::TempDir {
    let given = Vec::from_iter(files.iter().map(|it| (it.0.as_ref(), it.1.as_ref())));
    let places = || given.iter().filter_map(|it| it.0.split_once('/'));
    let idle = IDLE_DUMPS.iter().filter(|dump| places().any(|it| it.1 == dump.0));
    let idle = idle.flat_map(|dump| places().map(|it| (format!("{}/{}", it.0, dump.0), dump.1)));
    folder_of_just(&Vec::from_iter(idle.chain(given.iter().map(|it| (it.0.into(), it.1)))))
}

fn folder_of_just(files: &[(impl AsRef<str>, impl AsRef<str>)]) -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    for (name, text) in files {
        let path = dir.path().join(name.as_ref());
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, text.as_ref()).unwrap();
    }
    dir
}

/// A JSON object with some more fields.
fn with(mut object: Value, more: Value) -> Value {
    object.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    object
}

impl Model {
    fn of_folder(format: Format, dir: &Path) -> anyhow::Result<Model> {
        Ok(Model::of(import(format, &[dir])?))
    }

    fn of(import: Import) -> Model {
        let mut oracle = Oracle::new(import.network.clone().into());
        import.base.iter().for_each(|(&switch, tables)| oracle.load(switch, &tables.to_ops()));
        Model { import, oracle }
    }

    fn try_new(format: Format, files: &[(&str, &str)]) -> anyhow::Result<Model> {
        Model::of_folder(format, folder(files).path())
    }

    fn new(format: Format, files: &[(&str, &str)]) -> Model {
        Model::try_new(format, files).unwrap()
    }

    /// After a change by hand.
    fn with_port_down(mut self, switch: &str, port: &str) -> Model {
        let switch = self.import.network.switch_id(switch).unwrap();
        self.import.base.get_mut(&switch).unwrap().down.insert(port.into());
        Model::of(self.import)
    }

    /// `packet` has `from`, perhaps `port`, and some fields of a header.
    fn trace(&self, packet: &Value) -> Trace {
        let src = if packet["dst"].as_str().unwrap().contains(':') { "::" } else { "0.0.0.0" };
        let mut fields =
            json!({"vrf": "default", "src": src, "proto": 0, "sport": 0, "dport": 0, "dscp": 0});
        fields.as_object_mut().unwrap().extend(packet.as_object().unwrap().clone());
        let network = &self.import.network;
        let header =
            serde_json::from_value::<NamedHeader>(fields).unwrap().resolve(network).unwrap();
        let switch = network.switch_id(packet["from"].as_str().unwrap()).unwrap();
        self.oracle.trace(&header, (switch, packet["port"].as_str().map(Into::into)), 1000).0
    }

    /// Each packet is written as `SWITCH[:PORT] DST [FIELD=VALUE]...`. It is `unknown`, or has ends like
    /// `delivered SWITCH[:PORT]`, in order.
    #[track_caller]
    fn expect(&self, packets: &[(&str, &str)]) {
        for (text, wanted) in packets {
            let words = Vec::from_iter(text.split(' '));
            let mut start = words[0].split(':');
            let mut packet = json!({"from": start.next(), "port": start.next(), "dst": words[1]});
            for (field, value) in words[2..].iter().map(|it| it.split_once('=').unwrap()) {
                packet[field] = value.parse::<u16>().map_or(value.into(), Into::into);
            }
            let trace = self.trace(&packet);
            let ends = trace.paths.iter().map(|path| {
                let (last, end) = (path.hops.last().unwrap(), json!(path.end));
                let port = last.out.as_ref().map_or(String::new(), |it| format!(":{it}"));
                format!("{} {}{port}", end.as_str().unwrap(), last.switch)
            });
            let ends = Vec::from_iter(std::collections::BTreeSet::from_iter(ends)).join(", ");
            let found = if trace.unmodelled.is_empty() { &ends } else { "unknown" };
            assert_eq!(found, *wanted, "{text}: {trace:#?}");
        }
    }

    /// What an agent on a switch makes of these dumps, in place of what was imported. It has no routes but `routes`.
    fn under_agent(self, switch: &str, dumps: &[(&str, &str)], routes: &[(&str, &str)]) -> Model {
        let route = |&(dst, port): &(&str, &str)| IpRoute {
            hops: vec![IpNextHop { dev: Some(port.into()), ..IpNextHop::default() }],
            ..IpRoute::to(dst.parse().unwrap())
        };
        self.with_agents_routes(switch, dumps, routes.iter().map(route))
    }

    fn with_agents_routes(
        mut self,
        switch: &str,
        dumps: &[(&str, &str)],
        routes: impl Iterator<Item = IpRoute>,
    ) -> Model {
        let tables = self.lowered_by_agent(switch, dumps, routes).tables;
        self.import.base.insert(self.import.network.switch_id(switch).unwrap(), tables);
        Model::of(self.import)
    }

    fn lowered_by_agent(
        &self,
        switch: &str,
        dumps: &[(&str, &str)],
        routes: impl Iterator<Item = IpRoute>,
    ) -> Lowered {
        let texts = dumps.iter().map(|it| (it.0, it.1.to_owned())).collect();
        let configuration = Configuration::read(texts, &[]).unwrap();
        let mut device = configuration.device(routes).unwrap();
        let Import { network, base, .. } = &self.import;
        let all =
            base.iter().map(|it| (network.switch_name(*it.0).clone(), it.1.interfaces.clone()));
        let (id, directory) =
            (network.switch_id(switch).unwrap(), Directory::new(network, all.collect()));
        let around = Surroundings::new(network.clone().into(), id, directory.into());
        around.place(&mut device);
        device.tables(&around)
    }

    fn links(&self) -> Vec<String> {
        let network = &self.import.network;
        let link = |ends: [(_, &hopcheck_model::Name); 2]| {
            ends.map(|(switch, port)| format!("{}:{port}", network.switch_name(switch))).join(" ")
        };
        network.links().map(link).collect()
    }
}
