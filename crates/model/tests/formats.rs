//! The parsers accept what the manual describes, refuse the rest by name, and never panic.

use hopcheck_model::json::{self, Json};
use hopcheck_model::{Change, Judgement, Network, Outcome, Reason, Seq, Step, limits};
use hopcheck_model::{Claim, Op, Premise};
use proptest::prelude::*;

const NETWORK: &str = r#"{"vrfs": ["default", "blue"],
 "switches": [{"name": "tor1", "edge_ports": ["h1"]}, {"name": "agg1", "transit": true, "u_turns": false}],
 "links": [["tor1", "up1", "agg1", "d1"]]}"#;

const CHANGE: &str = r#"{"switch": "tor1", "seq": 7, "after": {"agg1": 12}, "time_us": -5, "at_us": 3,
 "resync": true, "meta": {"ticket": [1e999, "\"]"]}, "expect": [{"kind": "intent", "intent": "web", "match": {"vrf": "blue"}}],
 "ops": [{"op": "clear"},
  {"op": "set_route", "vrf": "blue", "dst": "10.1.0.9/24", "action": {"ports": ["up2", "up1", "up2"]}},
  {"op": "set_route", "dst": "::1", "action": {"group": "uplinks"}},
  {"op": "delete_route", "dst": "2001:db8::/48"},
  {"op": "set_group", "id": "uplinks", "ports": []},
  {"op": "delete_group", "id": "old"},
  {"op": "set_filter", "id": "f", "stage": "out", "priority": -1, "ports": ["h1"], "action": "deny",
   "match": {"src": "10.0.0.1/255.0.0.255", "proto": 6, "dport": [22, 23], "sport": [9, 1], "dscp": 63}},
  {"op": "delete_filter", "id": "old"},
  {"op": "set_unmodelled", "id": "nat", "why": "rewrites ports"},
  {"op": "set_premise", "id": "p", "port": "h1", "up": false, "why": "a group"},
  {"op": "set_premise", "id": "q", "subject": "sources", "dst": "10.0.0.0/8", "ports": ["h1"], "each": [["a", "b"], ["c"]], "never": [], "unrouted": true, "why": "rp_filter"},
  {"op": "set_premise", "id": "r", "subject": "destinations", "dst": "10.0.0.0/8", "action": "deliver", "why": "a rule"},
  {"op": "set_premise", "id": "s", "subject": "route", "dst": "::/0", "why": "a rule"},
  {"op": "set_premise", "id": "t", "subject": "destinations", "dst": "10.0.0.0/24", "onward": true, "subnet": true, "why": "a chain"},
  {"op": "set_premise", "id": "u", "subject": "11.0.0.0/8", "dst": "10.0.0.1", "never": ["h1"], "why": "NAT"},
  {"op": "set_premise", "id": "v", "lowered": true, "why": "nftables"},
  {"op": "set_premise", "id": "w", "stage": "out", "priority": -2, "ports": ["h1"], "match": {"vrf": "blue", "dport": 22}, "action": "deny", "why": ""},
  {"op": "set_premise", "id": "x", "port": "h1", "up": true, "multipath": true, "dst": "::/0", "why": "Linux"},
  {"op": "set_premise", "id": "y", "port": "h1", "state": "no_carrier", "needs_carrier": [6], "routing": "daemon", "why": ""},
  {"op": "set_premise", "id": "z", "port": "h1.7", "carried_by": "h1", "why": ""},
  {"op": "set_premise", "id": "a", "vrf": "blue", "ports": ["up1"], "daemon": [["10.1.0.0/16", 24], ["::/0", 0]], "why": ""},
  {"op": "set_premise", "id": "b", "subject": "::/0", "subject_vrf": "blue", "dst": "10.0.0.1", "why": ""},
  {"op": "set_premise", "id": "c", "lose_addresses": ["h1"], "lose_next_hops": [], "why": ""},
  {"op": "set_premise", "id": "unshut h1", "unshut": true, "why": ""},
  {"op": "delete_premise", "id": "s"},
  {"op": "set_unmodelled", "id": "miss", "stage": "out", "priority": -4, "ports": ["h1"], "why": ""},
  {"op": "set_unmodelled", "id": "mpls", "stage": "route", "priority": 8, "match": {"vrf": "blue"}, "why": ""},
  {"op": "delete_unmodelled", "id": "nat"},
  {"op": "set_local", "id": "up1", "dst": "10.2.0.0/31", "link": true},
  {"op": "delete_local", "id": "lo"},
  {"op": "set_interfaces", "interfaces": [{"name": "up1"}, {"name": "vx", "role": "vxlan", "vrf": "red",
   "addresses": ["10.2.0.1/31", "::1"], "tunnels": [{"address": "10.0.0.1", "vni": 7}]}]},
  {"op": "set_port", "port": "up2", "up": false}]}"#;

fn network() -> Network {
    json::parse_network(NETWORK.as_bytes()).unwrap()
}

fn parse(line: &str) -> Change {
    json::parse_change(&network(), line.as_bytes()).unwrap()
}

#[test]
fn the_premises_that_release_0_8_0_hid_in_ports_names_are_read_from_files_and_from_disk() {
    let read = |fields: &str| {
        parse(&with_op(&format!(r#"{{"op": "set_premise", "id": "p", "why": "", {fields}}}"#))).ops
            [1]
        .clone()
    };
    for (port, up, within, now) in [
        ("h1 (flush)", true, None, r#""state": "up", "needs_carrier": [4, 6]"#),
        ("h1 (flush)", true, Some("::/0"), r#""state": "up", "needs_carrier": [6]"#),
        ("h1 (flush)", false, Some("0.0.0.0/32"), r#""state": "no_carrier""#),
        ("h1 (goes down with) up1", true, None, r#""carried_by": "up1""#),
    ] {
        let wanted = read(&format!(r#""port": "h1", {now}"#));
        let dst = within.map_or(String::new(), |it| format!(r#", "dst": "{it}""#));
        assert_eq!(
            read(&format!(r#""port": "{port}", "up": {up}, "multipath": true{dst}"#)),
            wanted
        );
        let claim = Claim::Multipath {
            port: port.into(),
            up,
            within: within.map(|it| it.parse().unwrap()),
        };
        let stored = Op::SetPremise(Premise { id: "p".into(), claim, why: String::new() }.into());
        assert_eq!(
            postcard::from_bytes::<Op>(&postcard::to_stdvec(&stored).unwrap()).unwrap(),
            wanted
        );
    }
}

fn with_op(op: &str) -> String {
    format!(r#"{{"switch": "tor1", "seq": 1, "ops": [{{"op": "clear"}}, {op}]}}"#)
}

#[test]
fn a_change_survives_json_and_binary() {
    let change = parse(CHANGE);
    assert_eq!(change.ops.len(), 32);
    assert_eq!(parse(&Json(&network(), &change).to_string()), change);
    let step = Step::from(change);
    assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&step).unwrap()), Ok(step));
}

#[test]
fn a_network_survives_json_and_binary() {
    let network = network();
    let text = Json(&network, &network).to_string();
    assert_eq!(json::parse_network(text.as_bytes()).as_ref(), Ok(&network));
    assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&network).unwrap()), Ok(network));
}

#[test]
fn spellings_of_one_operation_have_one_digest() {
    let digest = |op| parse(&with_op(op)).ops_digest();
    let plain =
        digest(r#"{"op": "set_route", "dst": "10.1.0.0/24", "action": {"ports": ["a", "b"]}}"#);
    let other = r#"{"action": {"ports": ["b", "a"]}, "vrf": "default", "dst": "10.1.0.7/24", "op": "set_route"}"#;
    assert_eq!(digest(other), plain);
    assert_ne!(
        digest(r#"{"op": "set_route", "dst": "10.1.0.0/24", "action": {"ports": ["ab"]}}"#),
        plain
    );
}

#[test]
fn a_malformed_operation_is_named_by_its_field() {
    let filter =
        |rest: &str| format!(r#"{{"op": "set_filter", "id": "f", "priority": 1, {rest}}}"#);
    let cases = [
        (r#"{"op": "set_rout"}"#.into(), "op"),
        (r#"{"op": "clear", "id": "x"}"#.into(), "id"),
        (r#"{"op": "clear", "colour": 1}"#.into(), "colour"),
        (r#"{"op": "delete_route"}"#.into(), "dst"),
        (r#"{"op": "delete_route", "dst": "10.0.0.0/33"}"#.into(), "dst"),
        (r#"{"op": "delete_route", "dst": "10.0.0.0/255.0.0.0"}"#.into(), "dst"),
        (r#"{"op": "delete_route", "dst": "::/0", "vrf": "red"}"#.into(), "vrf"),
        (r#"{"op": "delete_route", "dst": "::/0", "vrf": null}"#.into(), "vrf"),
        (r#"{"op": "set_route", "dst": "::/0", "action": "permit"}"#.into(), "action"),
        (r#"{"op": "set_route", "dst": "::/0", "action": {}}"#.into(), "action"),
        (r#"{"op": "set_port", "port": "a", "up": 0}"#.into(), "up"),
        (r#"{"op": "set_group", "id": "g", "ports": ["a\u0000"]}"#.into(), "ports"),
        (
            r#"{"op": "set_filter", "id": "f", "priority": 1.5, "action": "deny"}"#.into(),
            "priority",
        ),
        (
            r#"{"op": "set_interfaces", "interfaces": [{"name": "a"}, {"name": "a"}]}"#.into(),
            "interfaces",
        ),
        (r#"{"op": "set_interfaces", "interfaces": [{"name": "a\u0000"}]}"#.into(), "interfaces"),
        (filter(r#""stage": "out", "action": "discard""#), "action"),
        (filter(r#""action": "deny", "match": []"#), "match"),
        (filter(r#""action": "deny", "match": {"dscp": 64}"#), "match.dscp"),
        (filter(r#""action": "deny", "match": {"dport": [1]}"#), "match.dport"),
        (filter(r#""action": "deny", "match": {"proto": -1}"#), "match.proto"),
        (filter(r#""action": "deny", "match": {"src": "::/255.0.0.0"}"#), "match.src"),
    ];
    for (op, field) in cases {
        let refusal = json::parse_change(&network(), with_op(&op).as_bytes()).unwrap_err();
        assert_eq!(refusal.error.field, format!("ops[1].{field}"), "{op}: {refusal}");
        assert_eq!((refusal.switch.as_deref(), refusal.seq), (Some("tor1"), Some(Seq(1))));
    }
}

fn identity(line: &[u8]) -> (Option<String>, Option<u64>) {
    let refusal = json::parse_change(&network(), line).unwrap_err();
    (refusal.switch.map(Into::into), refusal.seq.map(|it| it.0))
}

#[test]
fn a_line_is_named_whatever_its_other_fields_hold() {
    let ops = format!(r#""ops": [{}]"#, [r#"{"op": "clear"}"#; 10_000].join(","));
    let named: &[u8] = br#""switch": "tor1", "seq": 7"#;
    let faults: [&[u8]; 6] = [
        b"\"meta\": {\"site\": \"Z\xfcrich\"}",
        br#""\ud800": 1"#,
        br#""meta": {"load": NaN, "switch": "agg1", "note": "\\\"}],\\"}"#,
        br#""meta": {"disk": "5" wide"}"#,
        br#""meta": [{"a": 1]"#,
        br#""meta": [{"a": 1}"#,
    ];
    for fault in faults {
        let ops = ops.as_bytes();
        for fields in [[named, ops, fault], [fault, named, ops], [ops, named, fault]] {
            let line = [b"{", &fields.join(&b", "[..])[..], b"}"].concat();
            assert_eq!(identity(&line), (Some("tor1".into()), Some(7)), "{}", fault.escape_ascii());
        }
    }
    let between = br#"{"meta": NaN, "switch": "tor1", "seq": 7, "time_us": NaN}"#;
    assert_eq!(identity(between), (Some("tor1".into()), Some(7)));
}

#[test]
fn a_cut_line_is_not_named_by_an_inner_object() {
    let line = r#"{"meta": {"a": 1, "switch": "agg1", "seq": 9}, "switch": "tor1", "after": {"b": 1, "seq": 8}}"#;
    let named_from = line.find(r#", "after""#).unwrap();
    for end in 0..line.len() {
        let switch = (end >= named_from).then(|| "tor1".into());
        assert_eq!(identity(&line.as_bytes()[..end]), (switch, None), "{}", &line[..end]);
    }
}

#[test]
fn a_malformed_change_is_named_by_its_field() {
    let deep =
        format!("{}{}", "[".repeat(limits::META_DEPTH + 1), "]".repeat(limits::META_DEPTH + 1));
    for (line, field) in [
        (r#"{"switch": "tor9", "seq": 1, "ops": []}"#, "switch"),
        (r#"{"switch": "tor1", "ops": []}"#, "seq"),
        (r#"{"switch": "tor1", "seq": "1", "ops": []}"#, "seq"),
        (r#"{"switch": "tor1", "seq": 1}"#, "ops"),
        (r#"{"switch": "tor1", "seq": 1, "ops": [], "after": {"tor9": 1}}"#, "after"),
        (
            r#"{"switch": "tor1", "seq": 1, "ops": [], "expect": [{"kind": "hole"}]}"#,
            "expect[0].kind",
        ),
        (&format!(r#"{{"switch": "tor1", "seq": 1, "ops": [], "meta": {deep}}}"#), "meta"),
        (r#"["tor1", 1, []]"#, ""),
        (r#"{"switch": "tor1", "seq": 1, "ops": []"#, ""),
    ] {
        let refusal = json::parse_change(&network(), line.as_bytes()).unwrap_err();
        assert_eq!(refusal.error.field, field, "{line}: {refusal}");
    }
}

#[test]
fn a_malformed_network_is_named_by_its_field() {
    for (text, field) in [
        (r#"{"switches": [{"name": "a"}, {"name": "a"}]}"#, "switches[1]"),
        (r#"{"switches": [{"name": "a"}], "links": [["a", "p", "b", "p"]]}"#, "links[0]"),
        (r#"{"switches": [{"name": "a"}], "links": [["a", "p", "a", "p"]]}"#, "links[0]"),
        (
            r#"{"switches": [{"name": "a", "edge_ports": ["p"]}], "links": [["a", "q", "a", "p"]]}"#,
            "links[0]",
        ),
        (r#"{"vrfs": ["x", "x"], "switches": []}"#, "vrfs[1]"),
        ("{}", "switches"),
    ] {
        assert_eq!(json::parse_network(text.as_bytes()).unwrap_err().field, field, "{text}");
    }
}

#[test]
fn an_intent_uses_its_own_fields_and_places_that_exist() {
    let network = network();
    let parse =
        |rest: &str| json::parse_intent(&network, format!(r#"{{"id": "i", {rest}}}"#).as_bytes());
    let good = r#""must": "pass", "from": [{"switch": "t*", "port": "h*"}], "via": [{"switch": "agg1"}], "except": [{"proto": 1}]"#;
    let intent = parse(good).unwrap();
    assert_eq!(
        json::parse_intent(&network, Json(&network, &intent).to_string().as_bytes()),
        Ok(intent)
    );
    for (rest, field) in [
        (r#""must": "reach", "ports": 2"#, "ports"),
        (r#""must": "avoid", "via": [{"switch": "*"}], "to": [{"switch": "*"}]"#, "to"),
        (r#""must": "pass""#, "via"),
        (r#""must": "reach", "from": [{"switch": "agg1"}]"#, "from[0]"),
        (r#""must": "reach", "to": [{"switch": "tor1", "port": "up1"}]"#, "to[0]"),
        (
            r#""must": "spread", "ports": 1, "from": [{"switch": "tor1", "port": "h1"}]"#,
            "from[0].port",
        ),
    ] {
        assert_eq!(parse(rest).unwrap_err().field, field, "{rest}");
    }
}

#[test]
fn a_stored_verdict_beside_an_unmodelled_rule_keeps_its_result() {
    let read = |text: &str| {
        postcard::from_bytes::<Judgement>(&postcard::to_stdvec(text).unwrap()).unwrap()
    };
    let witness = r#"{"kind": "loop", "header": {"vrf": "default", "dst": "10.0.0.1", "src": "0.0.0.0", "proto": 0, "sport": 0, "dport": 0, "dscp": 0}, "paths": []}"#;
    let old = read(&format!(r#"{{"violations": [{witness}], "doubt": "unmodelled"}}"#));
    assert!(old.is_expected());
    assert_eq!(read(r#"{"doubt": "unmodelled"}"#).outcome(), Outcome::Unknown);
    let new = Judgement { doubt: Some(Reason::Unmodelled), ..old };
    assert_eq!(read(&serde_json::to_string(&new).unwrap()).outcome(), Outcome::Unknown);
}

#[test]
fn an_unmodelled_rule_stored_without_a_hook_is_read_as_it_was() {
    use hopcheck_model::{Interval, Match, Unmodelled, VrfId};
    for vrf in [None, Some(VrfId(300))] {
        let (dst, dport) = ("10.0.0.0/8".parse().ok(), Interval::new(22, 4000));
        let matching = Match { vrf, dst, dport, ..Match::ANY };
        let old = postcard::to_stdvec(&("nat", matching, "why")).unwrap();
        let rule = Unmodelled { id: "nat".into(), matching, hook: None, why: "why".into() };
        assert_eq!(postcard::from_bytes::<Unmodelled>(&old).unwrap(), rule);
        assert_eq!(postcard::to_stdvec(&rule).unwrap(), old);
    }
}

fn damage(mut bytes: Vec<u8>, edits: &[(prop::sample::Index, u8)]) -> Vec<u8> {
    for &(index, byte) in edits {
        *index.get_mut(&mut bytes) = byte;
    }
    bytes
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 5000, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn a_damaged_line_is_refused_or_means_what_it_says(edits in prop::collection::vec((any::<prop::sample::Index>(), 32u8..127), 1..3)) {
        let network = network();
        match json::parse_change(&network, &damage(CHANGE.into(), &edits)) {
            Ok(change) => prop_assert_eq!(&parse(&Json(&network, &change).to_string()), &change),
            Err(refusal) => prop_assert!(!refusal.error.problem.is_empty()),
        }
    }

    #[test]
    fn damaged_binary_fails_or_decodes_to_something_stable(edits in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..4)) {
        let bytes = damage(postcard::to_stdvec(&parse(CHANGE)).unwrap(), &edits);
        if let Ok(change) = postcard::from_bytes::<Change>(&bytes) {
            prop_assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&change).unwrap()), Ok(change));
        }
    }
}
