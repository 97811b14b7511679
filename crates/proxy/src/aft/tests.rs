mod vendors;

use hopcheck_model::{Action, Family, Hook, PortSet, Prefix, Unmodelled, VrfId, json};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::gnmi::Path;

const AFTS: &str = "network-instances/network-instance[name=default]/afts";
const DST: &str = "10.0.0.0/24";
const PORTS: [&str; 3] = ["a", "b", "link"];

type Leaves<'a> = &'a [(&'a str, &'a str)];

fn route(dst: &str, leaves: Leaves) -> Notification {
    let family = if dst.contains(':') { "ipv6" } else { "ipv4" };
    Notification::of(&format!("{AFTS}/{family}-unicast/{family}-entry[prefix={dst}]"), leaves)
}

fn group(id: &str, leaves: Leaves) -> Notification {
    Notification::of(&format!("{AFTS}/next-hop-groups/next-hop-group[id={id}]"), leaves)
}

fn next_hop(index: &str, leaves: Leaves) -> Notification {
    Notification::of(&format!("{AFTS}/next-hops/next-hop[index={index}]"), leaves)
}

fn synced(leaves: Leaves) -> Notification {
    Notification::of(&format!("{AFTS}/state-synced"), leaves)
}

fn delete(path: &str) -> Notification {
    Notification { deletes: vec![Path::parse(path)], ..Notification::default() }
}

/// A switch, and the tables that its changes have built.
struct Followed(Aft, Tables);

impl Followed {
    fn new() -> Self {
        Self::among(&[])
    }

    /// In a network that has routes in these tables.
    fn among(in_use: &[(&str, Family)]) -> Self {
        let in_use = TablesInUse(in_use.iter().map(|&(vrf, it)| (vrf.into(), it)).collect());
        let network = r#"{"switches": [{"name": "s", "edge_ports": ["a", "b"]}, {"name": "t"}],
            "links": [["s", "link", "t", "link"]], "vrfs": ["default", "blue"]}"#;
        let (network, (vrfs, ports)) =
            (json::parse_network(network.as_bytes()).unwrap().into(), Default::default());
        let aft = Aft::new(
            "s".into(),
            Names { network, vrfs, ports },
            Arc::new(["mgmt".into()].into()),
            in_use.into(),
        );
        let mut followed = Self(aft, Tables::default());
        followed.tell(PORTS.map(|it| Notification::of_port(it, true)));
        followed
    }

    fn tell(&mut self, notifications: impl IntoIterator<Item = Notification>) {
        notifications.into_iter().for_each(|it| _ = self.0.handle(it).unwrap());
        self.0.take_change().iter().for_each(|op| self.1.apply(op));
        assert_eq!(self.1, Tables::from_iter(&self.0.rules()), "a resync would differ");
    }

    /// It routes [`DST`] by group 1 to `a`, and its group 2 leads to `b`.
    fn routing(mut self) -> Self {
        self.tell([next_hop("0", &[(OUT, "a")]), group("1", &[(MEMBERS[0], "1")])]);
        self.tell([next_hop("1", &[(OUT, "b")]), group("2", &[(MEMBERS[1], "1")])]);
        self.tell([route(DST, &[("state/prefix", DST), (VIA, "1")])]);
        self
    }

    fn doubts(&self) -> Vec<&str> {
        self.1.unmodelled.keys().map(Name::as_str).collect()
    }

    fn fate(&self, dst: &str) -> String {
        let (tables, dst) = (&self.1, dst.parse().unwrap());
        let is_its = |it: &Unmodelled| {
            let is_wider = !matches!(it.hook, Some(Hook::Route { .. }))
                || !tables.routes.contains_key(&(VrfId(0), dst));
            let fits = |own: Prefix| own == dst || is_wider && own.covers(dst);
            it.matching.dst.is_none_or(|it| fits(it.enclosing()))
                && it.matching.vrf.is_none_or(|it| it == VrfId(0))
        };
        let listed = |ports: &PortSet| Vec::from_iter(ports.iter()).join(" ");
        let doubt = tables.unmodelled.values().find(|it| is_its(it));
        match (doubt.map(|it| &it.hook), tables.routes.get(&(VrfId(0), dst))) {
            (Some(Some(Hook::Filter { ports: Some(ports), .. })), _) => {
                format!("unmodelled on {}", listed(ports))
            }
            (Some(_), _) => "unmodelled".into(),
            (None, Some(Action::Group(id))) => listed(&tables.groups[id]),
            (None, action) => action.map_or("none".into(), |it| format!("{it:?}")),
        }
    }
}

const VIA: &str = "state/next-hop-group";
const OUT: &str = "interface-ref/state/interface";
const MEMBERS: [&str; 3] = [
    "next-hops/next-hop[index=0]/state/weight",
    "next-hops/next-hop[index=1]/state/weight",
    "next-hops/next-hop[index=2]/state/weight",
];

#[test]
fn each_feature_is_modelled_as_specified_or_not_at_all() {
    let table = |name: &str, leaf| Notification::of(&format!("{AFTS}/{name}"), &[leaf]);
    let acl = |on: &str| {
        let set = format!(
            "acl/interfaces/interface[id={on}]/ingress-acl-sets/ingress-acl-set[set-name=x]"
        );
        Notification::of(&set, &[("state/set-name", "x")])
    };
    let elsewhere = |instance: &str| {
        let afts = AFTS.replace("default", instance);
        Notification::of(&format!("{afts}/ipv4-unicast/ipv4-entry[prefix={DST}]"), &[(VIA, "1")])
    };
    let (backup, origin) = (("state/backup-next-hop-group", "2"), "state/origin-protocol");
    let connected =
        route(DST, &[(VIA, "1"), (origin, "openconfig-policy-types:DIRECTLY_CONNECTED")]);
    let recursive = next_hop("0", &[("state/ip-address", "2001:db8::1")]);
    let subinterface = "interface-ref/state/subinterface";
    let cases = [
        ("a", vec![]),
        ("a b", vec![group("1", &[(MEMBERS[0], "1"), (MEMBERS[1], "9")])]),
        ("b", vec![group("1", &[(MEMBERS[0], "0"), (MEMBERS[1], "9")])]),
        ("a", vec![group("1", &[(MEMBERS[0], "1"), backup, ("state/backup-active", "false")])]),
        ("b", vec![group("1", &[(MEMBERS[0], "1"), backup, ("state/backup-active", "true")])]),
        (
            "b",
            vec![
                recursive.clone(),
                route("::/0", &[(VIA, "1")]),
                route("2001:DB8:0::/32", &[(VIA, "2")]),
            ],
        ),
        ("unmodelled", vec![recursive, route("::/0", &[(VIA, "1")])]),
        ("a", vec![connected.clone()]),
        (
            "unmodelled",
            vec![
                connected.clone(),
                next_hop("0", &[(OUT, "Tunnel1"), ("gre/state/dst-ip", "10.9.9.9")]),
            ],
        ),
        ("Deliver", vec![connected, next_hop("0", &[(OUT, "link")])]),
        ("Deliver", vec![route(DST, &[(origin, "LOCAL")])]),
        (
            "a",
            vec![next_hop(
                "0",
                &[(OUT, "a"), (subinterface, "0"), ("state/counters/packets-forwarded", "7")],
            )],
        ),
        ("unmodelled", vec![next_hop("0", &[(OUT, "a"), (subinterface, "10")])]),
        ("unmodelled", vec![next_hop("0", &[(OUT, "Vlan7")])]),
        ("unmodelled", vec![next_hop("0", &[(OUT, "a"), ("gre/state/dst-ip", "10.9.9.9")])]),
        ("unmodelled", vec![route(DST, &[(VIA, "1"), ("state/decapsulate-header", "GRE")])]),
        (
            "unmodelled",
            vec![route(DST, &[(VIA, "1"), ("state/next-hop-group-network-instance", "red")])],
        ),
        (
            "unmodelled",
            vec![group("1", &[("conditional/condition[id=1]/state/next-hop-group", "2")])],
        ),
        ("unmodelled", vec![table("state-synced", ("state/ipv4-unicast", "false"))]),
        ("a", vec![table("state-synced", ("state/ipv4-unicast", "true"))]),
        ("a", vec![table("aft-summaries/ipv4-unicast", ("state/origin-protocol", "BGP"))]),
        (
            "unmodelled",
            vec![Notification::of(
                &AFTS.replace("afts", "policy-forwarding"),
                &[("state/global-decap-policy", "gre")],
            )],
        ),
        ("unmodelled", vec![table("global-filter", ("state/ipv4-policy", "some"))]),
        (
            "unmodelled",
            vec![table(
                "policy-forwarding/policy-forwarding-entry[index=1]",
                ("state/ip-dscp", "3"),
            )],
        ),
        ("unmodelled on b", vec![acl("b.0")]),
        ("unmodelled", vec![acl("Vlan7")]),
        ("a", vec![acl("b"), delete("acl")]),
        ("unmodelled", vec![elsewhere("red")]),
        ("a", vec![elsewhere("mgmt"), acl("mgmt")]),
        ("unmodelled", vec![delete(&format!("{AFTS}/next-hops"))]),
        (
            "none",
            vec![delete(&format!("{AFTS}/ipv4-unicast/ipv4-entry[prefix={DST}]/state/prefix"))],
        ),
        ("unmodelled", vec![delete("network-instances/network-instance[name=*]")]),
        ("a", vec![table("nexthop-ecmp-counters", ("state/nexthop-ecmp-sets", "1"))]),
        ("a", vec![group("1", &[(MEMBERS[0], "1"), ("state/auto-size", "true")])]),
        ("a", vec![route(DST, &[("state/counters/packets-forwarded", "7")])]),
    ];
    for (index, (fate, notifications)) in cases.into_iter().enumerate() {
        let mut switch = Followed::new().routing();
        notifications.into_iter().for_each(|it| switch.tell([it]));
        assert_eq!(switch.fate(DST), fate, "case {index}");
    }
    assert!(Followed::new().0.handle(Notification::of(AFTS, &[("ipv4-unicast", "{}")])).is_err());
}

#[test]
fn changes_in_any_order_add_up_to_what_the_switch_has() {
    const DSTS: [&str; 3] = [DST, "10.0.1.0/24", "2001:db8::/32"];
    let mut modelled = 0;
    for seed in 0..300 {
        let (mut rng, mut switch) = (ChaCha8Rng::seed_from_u64(seed), Followed::new());
        switch.tell([synced(&[("state/ipv4-unicast", "true"), ("state/ipv6-unicast", "true")])]);
        let (mut routes, mut next_hops) = ([None; 3], [None; 3]);
        let mut groups: [Vec<usize>; 3] = Default::default();
        for _ in 0..60 {
            let (at, value) =
                (rng.random_range(0..3), rng.random_bool(0.85).then(|| rng.random_range(0..3)));
            let told = match rng.random_range(0..3) {
                0 => {
                    routes[at] = value;
                    let id = value.map(|it: usize| it.to_string());
                    route(DSTS[at], id.as_deref().map(|it| (VIA, it)).as_slice())
                }
                1 => {
                    groups[at] = (0..3).filter(|_| rng.random()).collect();
                    group(
                        &at.to_string(),
                        &Vec::from_iter(groups[at].iter().map(|&it| (MEMBERS[it], "1"))),
                    )
                }
                _ => {
                    next_hops[at] = value.map(|it| PORTS[it]);
                    next_hop(&at.to_string(), next_hops[at].map(|it| (OUT, it)).as_slice())
                }
            };
            switch.0.handle(told).unwrap();
            if rng.random() && switch.0.is_waiting() || rng.random_bool(0.3) {
                continue;
            }
            switch.tell([]);
            for (dst, group) in DSTS.into_iter().zip(routes) {
                let ports: Option<Option<BTreeSet<_>>> =
                    group.map(|it| groups[it].iter().map(|&it| next_hops[it]).collect());
                let fate = match ports {
                    None => "none".into(),
                    Some(Some(ports)) if !ports.is_empty() => Vec::from_iter(ports).join(" "),
                    Some(_) => "unmodelled".into(),
                };
                modelled += usize::from(!["none", "unmodelled"].contains(&&*fate));
                assert_eq!(switch.fate(dst), fate, "seed {seed}");
            }
        }
    }
    assert!(modelled > 10_000, "{modelled}");
}

#[test]
fn a_member_of_weight_0_is_a_backup() {
    let mut switch = Followed::new();
    switch.tell([next_hop("0", &[(OUT, "a")]), next_hop("1", &[(OUT, "b")])]);
    switch.tell([group("1", &[(MEMBERS[0], "0"), (MEMBERS[1], "9")]), route(DST, &[(VIA, "1")])]);
    let claims = switch.1.premises.by_id().values().map(|it| &it.claim);
    let claims =
        Vec::from_iter(claims.filter(|it| !matches!(it, hopcheck_model::Claim::Dumped(_))));
    assert_eq!(claims, [&hopcheck_model::Claim::Port { port: "b".into(), up: true }]);
}

/// The VRFs in which a route by hand for a recursive next hop's address casts doubt.
fn doubted_by_moving_a_next_hop(resolved_in: &str) -> Vec<Option<VrfId>> {
    let mut switch = Followed::new();
    let elsewhere = |entry: &str, leaves: Leaves| {
        Notification::of(&format!("{}/{entry}", AFTS.replace("default", resolved_in)), leaves)
    };
    let gateway = [("state/ip-address", "10.9.9.9"), ("state/network-instance", resolved_in)];
    switch.tell([next_hop("0", &gateway), group("1", &[(MEMBERS[0], "1")])]);
    switch.tell([route(DST, &[(VIA, "1")])]);
    let (vrf, at) = (switch.0.names.vrf(resolved_in).unwrap(), "10.9.9.9/32".parse().unwrap());
    let moved = Action::Ports([Name::from("link")].into_iter().collect());
    for port in ["a", "b"] {
        switch.tell([
            elsewhere("next-hops/next-hop[index=1]", &[(OUT, port)]),
            elsewhere("next-hop-groups/next-hop-group[id=2]", &[(MEMBERS[1], "1")]),
            elsewhere("ipv4-unicast/ipv4-entry[prefix=10.9.9.9/32]", &[(VIA, "2")]),
        ]);
        assert_eq!(switch.fate(DST), port);
        let Tables { premises, routes, groups, .. } = &switch.1;
        assert_eq!(premises.broken_at((vrf, at), Some((at, &routes[&(vrf, at)])), groups), []);
    }
    let broken = switch.1.premises.broken_at((vrf, at), Some((at, &moved)), &switch.1.groups);
    broken.iter().map(|it| it.matching.vrf).collect()
}

#[test]
fn a_recursive_next_hop_has_a_premise_that_follows_its_route() {
    assert!(doubted_by_moving_a_next_hop("default").contains(&Some(VrfId(0))));
}

#[test]
fn so_has_one_that_is_resolved_in_another_vrf() {
    let doubted = doubted_by_moving_a_next_hop("blue");
    assert!(doubted.contains(&Some(VrfId(0))), "its users' VRF is not in doubt");
}
