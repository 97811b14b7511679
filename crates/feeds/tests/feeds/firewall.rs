//! iptables's dumps and IPsec's policies. `packets` tries many more against the kernel itself.

use hopcheck_feeds::Format;
use serde_json::json;

use crate::Model;
use crate::kernel::{INTERFACES, ROUTES};

const SSH: &str = "r:lan 10.3.0.7 proto=6 dport=22";
const WEB: &str = "r:lan 10.3.0.7 proto=6 dport=80";

fn try_router(files: &[(&str, &str)]) -> anyhow::Result<Model> {
    let plain = [("r/interfaces.txt", INTERFACES), ("r/routes.txt", ROUTES)];
    Model::try_new(Format::Linux, &[&plain, files].concat())
}

fn router(files: &[(&str, &str)]) -> Model {
    try_router(files).unwrap()
}

fn table(rule: &str) -> String {
    format!("*filter\n:FORWARD ACCEPT [0:0]\n-A FORWARD {rule}\nCOMMIT\n")
}

#[test]
fn iptables_runs_beside_nftables_or_fills_in_its_listing() {
    let place =
        json!({"family": "ip", "table": "filter", "name": "FORWARD", "hook": "forward", "prio": 5});
    let expr = json!([{"xt": {"type": "match", "name": "multiport"}}, {"drop": null}]);
    let rule = json!({"family": "ip", "table": "filter", "chain": "FORWARD", "expr": expr});
    let nft = json!({"nftables": [{"chain": place}, {"rule": rule}]}).to_string();
    let (nft, same) = (("r/nft.json", &*nft), table("-p tcp -m multiport --dports 22,23 -j DROP"));
    let other = table("-p tcp -m tcp --dport 22 -m comment --comment \"-j ACCEPT\" -j REJECT");
    router(&[nft]).expect(&[(SSH, "unknown")]);
    router(&[nft, ("r/iptables.txt", &same)])
        .expect(&[(SSH, "denied r"), (WEB, "delivered r:dmz")]);
    for legacy in [("r/iptables-legacy.txt", &*same), ("r/iptables.txt", &*other)] {
        router(&[nft, legacy]).expect(&[(SSH, "denied r"), (WEB, "unknown")]);
        router(&[legacy]).expect(&[(SSH, "denied r"), (WEB, "delivered r:dmz")]);
    }
    router(&[("r/ip6tables-legacy.txt", &same)]).expect(&[(SSH, "delivered r:dmz")]);
}

#[test]
fn what_iptables_has_and_the_model_lacks_is_unmodelled() {
    let with = |text: &str| router(&[("r/iptables.txt", text)]);
    with(&table("-p tcp -m tcp --dport 22 -m set --match-set bad src -j DROP"))
        .expect(&[(SSH, "unknown"), (WEB, "delivered r:dmz")]);
    with(&table("-j NFQUEUE --queue-num 0")).expect(&[(SSH, "unknown")]);
    with("# Warning: iptables-legacy tables present, use iptables-legacy-save to see them")
        .expect(&[(SSH, "unknown")]);
    with("").expect(&[(SSH, "delivered r:dmz")]);
}

#[test]
fn a_broken_dump_of_either_is_refused() {
    for (name, text, cause) in [
        ("r/iptables.txt", "*filter\n:FORWARD DROP [0:0]", "cut short"),
        ("r/iptables.txt", "Chain FORWARD (policy DROP)", "not in a table"),
        ("r/iptables.txt", &table("-s fd00::/16 -j DROP"), "ip6tables.txt"),
        ("r/xfrm.txt", "Operation not permitted", "not `ip xfrm policy`"),
        ("r/xfrm.txt", "src 10.1.0.0/16 dst 10.3.0.0/16", "cut short"),
    ] {
        let error = format!("{:#}", try_router(&[(name, text)]).err().unwrap());
        assert!(error.contains(name) && error.contains(cause), "{error}");
    }
}

#[test]
fn the_ipsec_policy_with_the_lowest_priority_takes_the_packet() {
    let tunnel = "\ttmpl src 10.2.0.1 dst 192.0.2.1\n\t\tproto esp reqid 1 mode tunnel";
    let policies = format!(
        "src 0.0.0.0/0 dst 0.0.0.0/0\n\tsocket out priority 0 ptype main
src ::/0 dst ::/0\n\tdir 4 priority 0 ptype main
src 0.0.0.0/0 dst 10.3.0.0/24 proto tcp dport 22\n\tdir fwd action block priority 1 ptype main
src 0.0.0.0/0 dst 10.3.0.0/24 proto tcp\n\tdir out priority 2 ptype main
src 0.0.0.0/0 dst 10.3.0.0/24\n\tdir out priority 3 ptype main\n{tunnel}
src 10.3.0.0/24 dst 10.1.0.0/24\n\tdir fwd priority 3 ptype main\n{tunnel}
src 0.0.0.0/0 dst 0.0.0.0/0\n\tdir out priority 0 ptype main\n{tunnel}\n\tif_id 0x7"
    );
    router(&[("r/xfrm.txt", &policies)]).expect(&[
        (SSH, "denied r"),
        (WEB, "delivered r:dmz"),
        ("r:lan 10.3.0.7 proto=17", "unknown"),
        ("r:dmz 10.1.0.7 src=10.3.0.7", "unknown"),
        ("r:wan 10.1.0.7", "delivered r:lan"),
    ]);
    router(&[("r/xfrm-default.txt", "Default policies:\n in:  accept\n fwd: block\n out: accept")])
        .expect(&[(WEB, "denied r")]);
}

#[test]
fn an_ipsec_policys_port_may_begin_a_range_unless_its_mask_is_shown() {
    let (passed, denied) = ("delivered r:dmz", "denied r");
    for (selector, ends) in [
        ("1024", [passed, denied, "unknown", passed]),
        ("1024/64512", [passed, denied, denied, passed]),
        ("1024/65535", [passed, denied, passed, passed]),
        ("1023", [denied, passed, passed, passed]),
    ] {
        let policy = format!(
            "src 0.0.0.0/0 dst 10.3.0.0/24 proto udp dport {selector}\n\tdir fwd action block priority 1"
        );
        let model = router(&[("r/xfrm.txt", &policy)]);
        for (port, end) in [1023, 1024, 2047, 2048].into_iter().zip(ends) {
            model.expect(&[(&format!("r:lan 10.3.0.7 proto=17 dport={port}"), end)]);
        }
    }
}

#[test]
fn stock_rules_of_ufw_and_kubernetes_cast_no_needless_doubt() {
    let routing_header = table("-m rt --rt-type 0 -j DROP");
    router(&[("r/ip6tables.txt", &routing_header)])
        .expect(&[("r:lan 2001:db8::1", "delivered r:wan")]);
    let service = "*nat\n:PREROUTING ACCEPT [0:0]
-A PREROUTING -d 10.96.0.10/32 -p udp -m udp -j DNAT --to-destination 10.3.0.7:53\nCOMMIT";
    router(&[("r/iptables.txt", service)]).expect(&[
        ("r:lan 10.96.0.10 proto=17", "delivered r:dmz"),
        ("r:lan 10.96.0.10 proto=6", "delivered r:wan"),
    ]);
}
