//! Changes that are written by hand, on rules that were worked out from the dumped routes and ports.

use hopcheck_feeds::Format;
use hopcheck_model::{Action, Filter, Match, Op, Stage, Tables, VrfId};
use serde_json::json;

use crate::Model;
use crate::kernel::{INTERFACES, ROUTES, router};

impl Model {
    pub fn tables(&self) -> &Tables {
        self.import.base.values().next().unwrap()
    }

    fn after(self, ops: &[Op]) -> Model {
        let first =
            self.import.network.switch_name(*self.import.base.keys().next().unwrap()).clone();
        self.after_on(&first, ops)
    }

    pub fn after_on(mut self, switch: &str, ops: &[Op]) -> Model {
        let switch = self.import.network.switch_id(switch).unwrap();
        let tables = self.import.base.get_mut(&switch).unwrap();
        ops.iter().for_each(|op| tables.apply(op));
        Model::of(self.import)
    }
}

pub fn via(dst: &str, ports: &[&str]) -> Op {
    let action = Action::Ports(ports.iter().collect());
    Op::SetRoute { vrf: VrfId(0), dst: dst.parse().unwrap(), action }
}

const TWO_PORTS: (&str, &str) = (
    "r/iptables-legacy.txt",
    "*filter\n:FORWARD ACCEPT [0:0]\n-A FORWARD -i lan -o dmz -j DROP\nCOMMIT",
);
const LOOSE: (&str, &str) = (
    "r/netconf.json",
    r#"[{"family": "inet", "interface": "all", "forwarding": true, "rp_filter": "loose"}]"#,
);
const STRICT: (&str, &str) = (
    "r/netconf.json",
    r#"[{"family": "inet", "interface": "all", "forwarding": true, "rp_filter": "strict"}]"#,
);
const MANAGED: (&str, &str) = ("cabling.json", r#"{"management": ["dmz"]}"#);

#[test]
fn a_filter_for_two_ports_is_in_doubt_where_a_route_comes_to_its_port_or_leaves_it() {
    let after = |op| router("", &[TWO_PORTS]).after(&[op]);
    after(via("192.0.2.0/24", &["dmz"])).expect(&[
        ("r:lan 192.0.2.1", "unknown"),
        ("r:wan 192.0.2.1", "delivered r:dmz"),
        ("r:lan 192.0.3.1", "delivered r:wan"),
    ]);
    after(via("10.3.0.0/24", &["wan"])).expect(&[("r:lan 10.3.0.7", "unknown")]);
    after(via("10.3.0.0/25", &["dmz"])).expect(&[("r:lan 10.3.0.7", "denied r")]);
    after(via("192.0.2.0/24", &["lan"])).expect(&[("r:lan 192.0.2.1", "delivered r:lan")]);
    after(via("2001:db8::/32", &["dmz"])).expect(&[("r:lan 2001:db8::1", "delivered r:dmz")]);
}

#[test]
fn a_check_of_sources_is_in_doubt_where_a_route_would_alter_it() {
    let (moved, packet) = ([via("192.0.2.0/24", &["dmz"])], "r:wan 10.1.0.7 src=192.0.2.1");
    router("", &[LOOSE]).after(&moved).expect(&[(packet, "delivered r:lan")]);
    router("", &[STRICT])
        .after(&moved)
        .expect(&[(packet, "unknown"), ("r:wan 10.1.0.7 src=192.0.3.1", "delivered r:lan")]);
}

fn route_to(dst: &str, action: Action) -> Op {
    Op::SetRoute { vrf: VrfId(0), dst: dst.parse().unwrap(), action }
}

fn unroute(dst: &str) -> Op {
    Op::DeleteRoute { vrf: VrfId(0), dst: dst.parse().unwrap() }
}

/// `r`, with a link on `dmz`, and a rule in its forward chain.
fn linked(routes: &str, rule: &str) -> Model {
    let files = [
        (TWO_PORTS.0, &TWO_PORTS.1.replace("-i lan -o dmz", rule)[..]),
        ("s/interfaces.txt", "2: in: <UP,LOWER_UP>\n    inet 10.3.0.9/24\n"),
        ("s/routes.txt", "10.3.0.0/24 dev in\n"),
        ("cabling.json", r#"{"links": [["r", "dmz", "s", "in"]]}"#),
    ];
    router(routes, &files)
}

#[test]
fn a_forward_chain_is_in_doubt_for_an_address_that_the_router_takes_or_gives_up() {
    let after = |ops: &[Op]| linked("blackhole 10.3.0.77", "-s 10.1.0.7").after(ops);
    let ask = |ops: &[Op], dst: &str, wanted| {
        after(ops).expect(&[(&format!("r:lan {dst} src=10.1.0.7"), wanted)])
    };
    for dst in ["192.0.2.1", "10.3.0.7", "10.3.0.77"] {
        ask(&[], dst, "denied r");
        ask(&[route_to(dst, Action::Deliver)], dst, "unknown");
        for harmless in [via(dst, &["wan"]), route_to(dst, Action::Discard), unroute(dst)] {
            ask(&[harmless], dst, "denied r");
        }
    }
    ask(&[], "10.2.0.1", "delivered r");
    ask(&[unroute("10.2.0.1")], "10.2.0.1", "unknown");
    ask(&[route_to("2001:db8::1", Action::Deliver)], "10.2.0.7", "denied r");

    let ops = ["192.0.2.1", "192.0.3.1"].map(|it| route_to(it, Action::Deliver));
    linked("", "-d 192.0.2.0/24")
        .after(&ops)
        .expect(&[("r:lan 192.0.2.1", "unknown"), ("r:lan 192.0.3.1", "delivered r")]);
}

#[test]
fn policy_routing_is_in_doubt_for_an_address_that_the_router_takes() {
    let rules =
        "0:\tfrom all lookup local\n20:\tfrom 10.1.0.0/24 lookup 7\n32766:\tfrom all lookup main";
    router("default via 10.3.0.9 dev dmz table 7", &[("r/rules.txt", rules)])
        .after(&[route_to("192.0.2.1", Action::Deliver)])
        .expect(&[
            ("r:lan 192.0.2.1 src=10.1.0.7", "unknown"),
            ("r:lan 192.0.2.2 src=10.1.0.7", "delivered r:dmz"),
        ]);
}

#[test]
fn a_filter_for_two_ports_is_in_doubt_for_an_address_that_falls_to_a_links_subnet() {
    for route in ["blackhole 10.3.0.77", "10.3.0.77 via 10.2.0.9 dev wan"] {
        linked(route, "-i lan -o dmz")
            .after(&[unroute("10.3.0.77")])
            .expect(&[("r:lan 10.3.0.77", "unknown"), ("r:lan 10.3.0.7", "denied r")]);
    }
}

#[test]
fn a_mapped_address_is_in_doubt_once_the_route_to_its_target_moves() {
    let nat = "*nat\n:PREROUTING ACCEPT [0:0]\n-A PREROUTING -d 198.51.100.1/32 -j DNAT --to-destination 192.0.2.7\nCOMMIT";
    let after = |op| {
        router(
            "192.0.2.0/24 via 10.3.0.9 dev dmz",
            &[(TWO_PORTS.0, &[TWO_PORTS.1, nat].join("\n"))],
        )
        .after(&[op])
    };
    after(via("192.0.2.0/24", &["wan"]))
        .expect(&[("r:lan 198.51.100.1", "unknown"), ("r:lan 198.51.100.2", "delivered r:wan")]);
    for harmless in [via("192.0.2.8", &["wan"]), via("192.0.2.7", &["dmz"])] {
        after(harmless).expect(&[("r:lan 198.51.100.1", "denied r")]);
    }
}

#[test]
fn policy_routing_beside_a_rule_for_two_ports_is_in_doubt_for_a_taken_address() {
    let rules =
        "0:\tfrom all lookup local\n20:\tfrom 10.1.0.0/24 lookup 7\n32766:\tfrom all lookup main";
    let filter = TWO_PORTS.1.replace("-j DROP", "-p tcp -m tcp --dport 80 -j DROP");
    let files = [("r/rules.txt", rules), (TWO_PORTS.0, &filter)];
    let after = |op| router("192.0.2.0/24 via 10.3.0.9 dev dmz table 7", &files).after(&[op]);
    let packet = |dst| format!("r:lan {dst} src=10.1.0.7 proto=17");
    after(route_to("192.0.2.1", Action::Deliver))
        .expect(&[(&packet("192.0.2.1"), "unknown"), (&packet("192.0.2.2"), "delivered r:dmz")]);
    after(unroute("10.2.0.1")).expect(&[(&packet("10.2.0.1"), "unknown")]);
    after(via("192.0.3.0/24", &["dmz"])).expect(&[(&packet("192.0.3.1"), "unknown")]);
    after(via("192.0.3.0/24", &["wan"])).expect(&[(&packet("192.0.3.1"), "delivered r:wan")]);
    after(route_to("192.0.3.0/24", Action::Discard)).expect(&[(&packet("192.0.3.1"), "discard r")]);
}

#[test]
fn a_mapped_address_is_in_doubt_once_the_router_takes_its_unrouted_target() {
    let filter = TWO_PORTS.1.replace("-A", "-A FORWARD -d 192.0.2.0/25 -j DROP\n-A");
    let nat = "*nat\n:PREROUTING ACCEPT [0:0]\n-A PREROUTING -d 198.51.100.1/32 -j DNAT --to-destination 192.0.2.7\nCOMMIT";
    let rules = [&filter, nat].join("\n");
    let routes = ROUTES.replace("default via 10.2.0.9 dev wan\n", "");
    let files =
        [("r/interfaces.txt", INTERFACES), ("r/routes.txt", &routes), (TWO_PORTS.0, &rules)];
    Model::new(Format::Linux, &files)
        .after(&[route_to("192.0.2.7", Action::Deliver)])
        .expect(&[("r:lan 198.51.100.1", "unknown")]);
}

#[test]
fn the_filter_for_a_links_spare_addresses_is_in_doubt_once_they_have_another_route() {
    linked("", "-o dmz").expect(&[("r:lan 10.3.0.7", "denied r")]);
    linked("", "-o dmz").after(&[via("10.3.0.7", &["wan"]), via("192.0.2.1", &["dmz"])]).expect(&[
        ("r:lan 10.3.0.7", "unknown"),
        ("r:lan 10.3.0.6", "denied r"),
        ("r:lan 192.0.2.1", "denied r:dmz"),
    ]);
}

#[test]
fn a_filter_that_forwards_to_a_management_port_is_in_doubt() {
    let after = |dst: Option<&str>, port| {
        let (id, stage, action) = ("f".into(), Stage::In, Action::Ports([port].iter().collect()));
        let matching = dst.map_or(Match::ANY, |it| Match::route(VrfId(0), it.parse().unwrap()));
        let filter = Filter { id, stage, priority: 1, ports: None, matching, action };
        router("", &[MANAGED]).after(&[Op::SetFilter(filter.into())])
    };
    after(None, "dmz").expect(&[("r 192.0.2.1", "unknown")]);
    after(None, "lan").expect(&[("r 192.0.2.1", "delivered r:lan")]);
    after(Some("10.3.0.9"), "dmz").expect(&[("r 10.3.0.9", "delivered r:dmz")]);
    after(Some("192.0.2.0/24"), "dmz")
        .expect(&[("r 192.0.2.1", "unknown"), ("r 192.0.3.1", "delivered r:wan")]);
}

#[test]
fn policy_routing_to_a_management_ports_subnet_breaks_no_premise() {
    let rules =
        "0:\tfrom all lookup local\n20:\tfrom 10.3.0.1 lookup 7\n32766:\tfrom all lookup main";
    let routes =
        ROUTES.replace("dev dmz", "dev dmz table 7") + "default via 10.3.0.9 dev dmz table 7";
    let files = [
        ("r/interfaces.txt", INTERFACES),
        ("r/routes.txt", &routes),
        ("r/rules.txt", rules),
        MANAGED,
    ];
    let model = Model::new(Format::Linux, &files);
    model.expect(&[("r 10.3.0.9 src=10.3.0.1", "delivered r:dmz")]);
    assert_eq!(model.oracle.unmodelled_switches(), 0);
}

#[test]
fn a_route_out_of_a_management_port_is_in_doubt_after_a_clear() {
    let routes = [("192.0.2.0/24", "dmz"), ("192.0.2.0/25", "wan"), ("10.3.0.0/24", "dmz")];
    let steering = by_hand("192.0.3.0/24", 1, Action::Ports(["dmz"].into_iter().collect()));
    let ops = [&[Op::Clear, steering][..], &routes.map(|it| via(it.0, &[it.1]))].concat();
    router("", &[MANAGED]).after(&ops).expect(&[
        ("r 192.0.2.200", "unknown"),
        ("r 192.0.3.1", "unknown"),
        ("r 192.0.2.1", "delivered r:wan"),
        ("r 10.3.0.9", "delivered r:dmz"),
    ]);
}

/// The router with these lines in an iptables chain of this policy.
fn filtering(policy: &str, lines: &[&str]) -> Model {
    let lines = String::from_iter(lines.iter().map(|it| format!("-A FORWARD {it}\n")));
    router("", &[(TWO_PORTS.0, &format!("*filter\n:FORWARD {policy} [0:0]\n{lines}COMMIT"))])
}

fn by_hand(dst: &str, priority: i64, action: Action) -> Op {
    let matching = Match::route(VrfId(0), dst.parse().unwrap());
    let filter =
        Filter { id: "by hand".into(), stage: Stage::In, priority, ports: None, matching, action };
    Op::SetFilter(filter.into())
}

const HOST: &str = "r:lan 192.0.2.7";

#[test]
fn what_lay_under_a_rule_is_in_doubt_if_that_is_lifted_by_hand_and_firm_from_a_second_dump() {
    let listed = "-d 192.0.2.7/32 -m set --match-set good src -j ACCEPT";
    for wider in ["-d 192.0.2.0/24 -j DROP", "-j DROP"] {
        for (policy, under, wanted) in [
            ("ACCEPT", &["-d 192.0.2.7/32 -j DROP"][..], "denied r"),
            ("ACCEPT", &["-d 192.0.2.8/32 -j DROP"], "delivered r:wan"),
            ("DROP", &["-d 192.0.2.7/32 -j ACCEPT"], "delivered r:wan"),
            ("DROP", &[], "denied r"),
            ("DROP", &[listed], "unknown"),
        ] {
            let before = || filtering(policy, &[&[wider], under].concat());
            let model = before();
            model.expect(&[(HOST, "denied r")]);
            let denials = model.tables().filters.values().filter(|it| it.action == Action::Deny);
            let id = denials.max_by_key(|it| it.priority).unwrap().id.clone();
            let difference = model.tables().ops_to_reach(filtering(policy, under).tables());
            model.after(&[Op::DeleteFilter { id }]).expect(&[(HOST, "unknown")]);
            before().after(&difference).expect(&[(HOST, wanted)]);
        }
    }
}

#[test]
fn all_of_a_rule_is_in_doubt_while_one_of_its_filters_is_deleted_by_hand() {
    let rules = ["-p tcp -m multiport --dports 22,80 -j DROP", "-p tcp -m tcp --dport 25 -j DROP"];
    let whole = || filtering("ACCEPT", &rules);
    let [ssh, web, mail, other] = [22, 80, 25, 443].map(|it| format!("{HOST} proto=6 dport={it}"));
    let mut filters = whole().tables().filters.clone().into_values();
    let piece =
        filters.find(|it| it.action == Action::Deny && it.matching.dport.holds(22)).unwrap();
    let edited = whole().after(&[Op::DeleteFilter { id: piece.id.clone() }]);
    edited.expect(&[
        (&ssh, "unknown"),
        (&web, "unknown"),
        (&mail, "denied r"),
        (&other, "delivered r:wan"),
    ]);
    edited.after(&[Op::SetFilter(piece)]).expect(&[(&ssh, "denied r"), (&web, "denied r")]);
}

#[test]
fn only_a_deny_above_the_routers_rules_is_firm_by_hand() {
    let after = |op| {
        filtering("ACCEPT", &["-d 192.0.2.7/32 -j ACCEPT", "-d 192.0.2.0/24 -j DROP"]).after(&[op])
    };
    let other = ("r:lan 192.0.3.7", "delivered r:wan");
    for (priority, action, wanted) in [
        (0, Action::Deny, "denied r"),
        (-1, Action::Deny, "unknown"),
        (100, Action::Permit, "unknown"),
        (100, Action::Ports(["dmz"].into_iter().collect()), "unknown"),
    ] {
        after(by_hand("192.0.2.0/25", priority, action)).expect(&[(HOST, wanted), other]);
    }
    after(by_hand("192.0.2.0/25", 0, Action::Deny))
        .after(&[Op::DeleteFilter { id: "by hand".into() }])
        .expect(&[(HOST, "delivered r:wan")]);
}

#[test]
fn a_deny_by_hand_covers_the_routers_own_address() {
    let model = filtering("ACCEPT", &["-d 10.2.0.0/16 -j DROP"]);
    model.expect(&[("r:lan 10.2.0.1", "delivered r")]);
    model
        .after(&[by_hand("10.2.0.0/24", 0, Action::Deny)])
        .expect(&[("r:lan 10.2.0.1", "denied r")]);
}

#[test]
fn any_filter_by_hand_is_firm_on_a_router_with_no_rules_but_not_beside_an_idle_one() {
    let steering = [by_hand("192.0.2.7", 1, Action::Ports(["dmz"].into_iter().collect()))];
    router("", &[]).after(&steering).expect(&[(HOST, "delivered r:dmz")]);
    filtering("ACCEPT", &["-d 192.0.2.7/32 -j ACCEPT"])
        .after(&steering)
        .expect(&[(HOST, "unknown")]);
}

#[test]
fn the_id_of_an_installed_deny_stays_in_doubt_for_as_long_as_its_rule_stands() {
    let reported = |record: Model, lines: &[&str]| {
        let mut tables = filtering("ACCEPT", lines).tables().clone();
        hopcheck_feeds::keep_used_ids(&mut tables, record.tables());
        let report = record.tables().ops_to_reach(&tables);
        record.after(&report)
    };
    let (other, own) = ("-d 192.0.3.0/24 -j DROP", "-i lan -d 192.0.2.0/24 -j DROP");
    let installed = || {
        let gated =
            filtering("ACCEPT", &[other]).after(&[by_hand("192.0.2.0/24", 5, Action::Deny)]);
        reported(reported(gated, &[own, other]), &[other, own])
    };
    installed().expect(&[(HOST, "denied r"), ("r:dmz 192.0.2.7", "delivered r:wan")]);
    let moved = || by_hand("192.0.4.0/24", 5, Action::Deny);
    for reuse in [Op::DeleteFilter { id: "by hand".into() }, moved()] {
        installed().after(&[reuse]).expect(&[(HOST, "unknown")]);
    }
    reported(installed(), &[other]).after(&[moved()]).expect(&[(HOST, "delivered r:wan")]);
}

#[test]
fn an_unmodelled_rule_casts_no_doubt_while_it_is_hidden() {
    let rules = "*raw\n:PREROUTING DROP [0:0]\n-A PREROUTING -d 192.0.2.0/24 -j DROP
-A PREROUTING -m set --match-set bad src -j DROP\n-A PREROUTING -d 192.0.2.7/32 -j ACCEPT\nCOMMIT";
    assert_eq!(router("", &[(TWO_PORTS.0, rules)]).oracle.unmodelled_switches(), 0);
}

#[test]
fn a_dead_rule_for_two_ports_makes_no_filter_follow_the_routes() {
    let follows_routes = |above: &str| {
        let rules = format!(
            "*filter\n:FORWARD DROP [0:0]\n-A FORWARD -s 10.0.0.0/8 -j ACCEPT
{above}-A FORWARD -i lan -o wan -j ACCEPT\nCOMMIT"
        );
        let notes = router("", &[(TWO_PORTS.0, &rules)]).import.notes;
        notes.iter().any(|it| it.contains("worked out from their routes"))
    };
    assert_eq!(["", "-A FORWARD -j DROP\n"].map(follows_routes), [true, false]);
}

#[test]
fn those_rules_cast_no_doubt_either() {
    let rules = "*filter\n:FORWARD ACCEPT [0:0]\n:U - [0:0]\n-A FORWARD -s 10.1.0.7/32 -j U
-A FORWARD -j DROP\n-A FORWARD -d 192.0.2.7/32 -j DROP
-A U -m set --match-set good src -j RETURN\n-A U -j DROP\nCOMMIT";
    assert_eq!(router("", &[(TWO_PORTS.0, rules)]).oracle.unmodelled_switches(), 0);
}

#[test]
fn a_route_out_of_a_management_port_is_in_doubt_beyond_its_subnet() {
    let ops =
        [via("192.0.2.0/24", &["dmz"]), via("192.0.2.0/25", &["wan"]), via("10.3.0.9", &["dmz"])];
    router("", &[MANAGED]).after(&ops).expect(&[
        ("r:lan 192.0.2.200", "unknown"),
        ("r:lan 192.0.2.1", "delivered r:wan"),
        ("r 10.3.0.9", "delivered r:dmz"),
    ]);
}

#[test]
fn a_group_is_in_doubt_once_a_port_changes_that_the_model_would_follow_wrongly() {
    let [b, c] = ["bucket=watch_port:2,actions=output:2", "bucket=watch_port:3,actions=output:3"];
    let unwatched = "bucket=actions=output:2";
    for (group, shut, wanted) in [
        (format!("ff,{b},{c}"), "b", "unknown"),
        (format!("ff,{b},{c}"), "c", "delivered s:b"),
        (format!("ff,{b}"), "b", "no_live_port s"),
        (format!("select,{b},{c}"), "b", "delivered s:c"),
        (format!("select,{unwatched},{c}"), "b", "unknown"),
        (format!("select,{unwatched},{c}"), "c", "delivered s:b"),
    ] {
        let (ports, group) =
            (" 1(a): addr:0\n 2(b): addr:0\n 3(c): addr:0", format!(" group_id=1,type={group}"));
        let flows = " ip actions=group:1";
        let files = [("s.ports.txt", ports), ("s.flows.txt", flows), ("s.groups.txt", &group)];
        Model::new(Format::Ovs, &files)
            .after(&[Op::SetPort { port: shut.into(), up: false }])
            .expect(&[("s:a 10.0.0.1", wanted)]);
    }
}

/// Writes by hand what two dumps differ by in their routes, and holds the result against the second.
#[test]
fn routes_by_hand_give_what_a_fresh_import_gives_or_no_answer() {
    let rules =
        |middle: &str| format!("0:\tfrom all lookup local\n{middle}\n32766:\tfrom all lookup main");
    let by_source = "20:\tfrom 10.1.0.0/24 lookup 7";
    let [alone, but_default, main_first] = [
        rules(by_source),
        rules(&format!("10:\tfrom all lookup main suppress_prefixlength 0\n{by_source}")),
        rules(&format!("10:\tfrom 10.1.0.0/25 lookup main\n{by_source}")),
    ];
    let closed = "*filter\n:FORWARD DROP [0:0]\n-A FORWARD -i lan -o wan -j ACCEPT\nCOMMIT";
    let policies: [&[(&str, &str)]; 11] = [
        &[TWO_PORTS],
        &[(TWO_PORTS.0, closed)],
        &[(TWO_PORTS.0, closed), MANAGED],
        &[LOOSE],
        &[LOOSE, MANAGED],
        &[STRICT],
        &[STRICT, TWO_PORTS],
        &[("r/rules.txt", &alone)],
        &[("r/rules.txt", &but_default)],
        &[("r/rules.txt", &main_first)],
        &[("r/rules.txt", &alone), TWO_PORTS],
    ];
    let routes = [
        "",
        "192.0.0.0/16 via 10.3.0.9 dev dmz",
        "192.0.2.0/24 via 10.2.0.9 dev wan",
        "192.0.2.0/24 via 10.1.0.9 dev lan",
        "blackhole 192.0.2.0/24",
        "192.0.2.0/24 nexthop via 10.2.0.9 dev wan nexthop via 10.1.0.9 dev lan",
        "192.0.0.0/16 via 10.3.0.9 dev dmz\n192.0.2.0/24 via 10.2.0.9 dev wan",
    ];
    let addresses = ["10.1.0.7", "10.2.0.7", "192.0.2.1", "192.0.3.1"];
    let ends = addresses.iter().flat_map(|dst| addresses.map(|src| (dst, src)));
    let packets = Vec::from_iter(ends.flat_map(|(dst, src)| {
        ["lan", "wan", "dmz"].map(|port| json!({"from": "r", "port": port, "dst": dst, "src": src}))
    }));
    for (number, policy) in policies.into_iter().enumerate() {
        let import = |routes: &str| {
            let other = "default via 10.1.0.9 dev lan table 7\n";
            router(
                &[if policy[0].0 == "r/rules.txt" { other } else { "" }, routes].concat(),
                policy,
            )
        };
        let (mut firm, mut all) = (0, 0);
        for (from, to) in routes.iter().flat_map(|from| routes.map(|to| (*from, to))) {
            // The model has such a route as `discard`, which by hand means a null route.
            if policy.contains(&MANAGED) && to.contains("dmz") {
                continue;
            }
            let (old, fresh) = (import(from), import(to));
            let mut ops = old.tables().ops_to_reach(fresh.tables());
            ops.retain(|op| op.route().is_some());
            let edited = old.after(&ops);
            assert_eq!(fresh.oracle.unmodelled_switches(), fresh.tables().unmodelled.len().min(1));
            for packet in &packets {
                let [found, wanted] = [&edited, &fresh].map(|it| it.trace(packet));
                let ends = |trace: &hopcheck_model::Trace| {
                    let last = |path: &hopcheck_model::Path| path.hops.last().unwrap().out.clone();
                    Vec::from_iter(trace.paths.iter().map(|it| (it.end, last(it))))
                };
                if found.unmodelled.is_empty() && !ops.is_empty() {
                    let what = format!("{policy:?}: {from:?} to {to:?}: {packet}");
                    assert_eq!(ends(&found), ends(&wanted), "{what}");
                    assert!(wanted.unmodelled.is_empty(), "{what}");
                    firm += 1;
                }
                all += usize::from(!ops.is_empty());
            }
        }
        assert!(if number == 7 { firm == all } else { firm * 3 > all }, "{policy:?}: {firm}/{all}");
    }
}

#[test]
fn arp_filter_is_in_doubt_once_the_route_to_the_neighbour_moves() {
    let files = [
        ("r/sysctl4.txt", "net.ipv4.conf.all.arp_filter = 1"),
        ("s/interfaces.txt", "2: in: <UP,LOWER_UP>\n    inet 10.3.0.9/24\n"),
        ("s/routes.txt", "10.3.0.0/24 dev in\n"),
        ("cabling.json", r#"{"links": [["r", "dmz", "s", "in"]]}"#),
    ];
    let wanted = [("r:dmz 192.0.2.1", "unknown")];
    let dumped = router("10.3.0.9 via 10.2.0.9 dev wan", &files);
    assert!(!dumped.tables().unmodelled.is_empty());
    router("", &files).after(&[via("10.3.0.9", &["wan"])]).expect(&wanted);
    router("", &files)
        .after(&[via("10.3.0.8", &["wan"]), via("0.0.0.0/0", &["lan"])])
        .expect(&[("r:dmz 192.0.2.1", "delivered r:lan")]);
}
