//! A route message must give what a reading would, and what the kernel doesn't announce must be seen.

use super::pair::{H2, H2_V6, Pair, SELDOM, is_a_gap};
use crate::harness::eventually;
use hopcheck_needs::needs;
use std::os::unix::fs::PermissionsExt;

pub fn started(script: &str) -> Pair {
    let mut pair = Pair::imported(script);
    pair.start_agent(SELDOM);
    pair
}

impl Pair {
    /// Once the agent has dealt with the commands, `trace` must end so, and pings agree.
    #[track_caller]
    fn assert_after(&self, commands: &str, dst: &str, end: &str) {
        self.batch(commands);
        self.until_all_is_reported();
        let firm = eventually("r1 is known", || Some(self.traced(dst)).filter(|it| it != "blind"));
        assert_eq!(firm, end, "{commands}");
        self.until_traced(dst, end);
    }
}

#[needs("root", "nft", "ping")]
#[test]
fn routes_for_one_prefix_are_told_apart_as_the_kernel_does() {
    let pair = started("");
    let (old, other) = ("10.1.2.0/24 via 10.2.1.2", "10.1.2.0/24 via 10.2.2.2");
    pair.assert_after(&format!("route append {old} mtu 1400\nroute del {old}"), H2, "delivered");
    pair.assert_after("route append blackhole 10.1.2.0/24", H2, "delivered");
    pair.assert_after(&format!("route del {old}"), H2, "discard");
    pair.assert_after(&format!("route add {other} tos 0x10"), H2, "discard");
    pair.assert_after(&format!("route del {other} tos 0x10"), H2, "discard");
    pair.assert_after(&format!("route prepend {other}"), H2, "delivered");
    let special = "fd01:2::/64 from fd09::/64 via fd02:2::2";
    pair.assert_after(&format!("route add {special}\nroute del {special}"), H2_V6, "delivered");
    assert!(!pair.verdicts().iter().any(is_a_gap), "none needs a gap");
    pair.assert_dates_what_it_reads_in_time();
}

#[needs("root", "nft", "ping")]
#[test]
fn a_route_over_a_neighbours_address_takes_its_packets_and_gives_them_back() {
    let pair = started("");
    pair.assert_after("route add blackhole 10.2.1.2/31", "10.2.1.2", "discard");
    pair.assert_after("route del 10.2.1.2/31", "10.2.1.2", "delivered");
    pair.assert_after("route add 10.2.2.2 dev up2\nroute del 10.2.2.2", "10.2.2.2", "delivered");
    assert!(pair.shown().contains("10.2.2.2/32"));
}

#[needs("root", "nft", "ping")]
#[test]
fn what_expires_leaves_the_model() {
    let pair = started("echo 3600 > /proc/sys/net/ipv6/route/gc_interval");
    pair.batch("route replace fd01:2::/64 via fd02:1::2 expires 2");
    pair.until_traced(H2_V6, "no_route");
    pair.sh("r1", "nft 'add table inet t; add set inet t let_in { type ipv4_addr; flags timeout; }; add chain inet t f { type filter hook forward priority 0; }; add element inet t let_in { 10.1.1.10 }; add rule inet t f iifname host ip saddr != @let_in drop'");
    eventually("the rule is reported", || pair.shown().contains("set_filter").then_some(()));
    pair.until_traced(H2, "delivered");
    pair.sh(
        "r1",
        "nft 'flush set inet t let_in; add element inet t let_in { 10.1.1.10 timeout 2s }'",
    );
    pair.until_traced(H2, "denied");
}

#[needs("root", "nft", "ping", "python3")]
#[test]
fn a_program_on_a_bpf_link_is_noticed_on_its_own_router() {
    let mut pair = started("");
    let attach = |pair: &mut Pair, node, port, hook| {
        let mut program = pair.command(node, "python3");
        program.args(["-c", include_str!("bpf.py"), port, hook]);
        pair.spawn(node, "bpf", program);
    };
    // A host forwards nothing, so this one drops nothing.
    attach(&mut pair, "h2", "eth", "netfilter");
    for hook in ["xdp", "netfilter"] {
        attach(&mut pair, "r1", "host", hook);
        pair.until_traced(H2, "unmodelled");
        pair.kill("r1", "bpf");
        pair.until_traced(H2, "delivered");
    }
}

#[needs("root", "nft", "ping")]
#[test]
fn routes_by_next_hop_objects_are_unmodelled_while_the_kernel_hides_their_changes() {
    let pair =
        started("ip nexthop add id 1 via 10.2.1.2 dev up1; ip route replace 10.1.2.0/24 nhid 1");
    let set_mode =
        |mode| pair.sh("r1", &format!("echo {mode} > /proc/sys/net/ipv4/nexthop_compat_mode"));
    set_mode(0);
    pair.batch("nexthop replace id 1 blackhole");
    pair.until_traced(H2, "unmodelled");
    pair.until_traced(H2_V6, "delivered");
    set_mode(1);
    pair.until_traced(H2, "discard");
    pair.assert_after("nexthop replace id 1 via 10.2.1.2 dev up1", H2, "delivered");
    pair.assert_after("nexthop del id 1", H2, "no_route");
}

#[needs("root", "nft", "ping")]
#[test]
fn a_dump_that_fails_twice_is_tried_again_and_still_read() {
    let mut pair = Pair::imported("");
    let (bin, nft) = (pair.path("r1", ""), pair.sh("r1", "command -v nft"));
    let script = format!(
        "#!/bin/sh\nfor it in 1 2; do rm {bin}fail$it 2> /dev/null && kill -9 $$; done\nexec {} \"$@\"\n",
        nft.trim()
    );
    // Another process writes it, since a file that this one has open for writing can't be run.
    pair.sh("r1", &format!("cat > {bin}nft << 'END'\n{script}END"));
    std::fs::set_permissions(format!("{bin}nft"), PermissionsExt::from_mode(0o755)).unwrap();
    let mut agent = pair.agent("r1", &pair.cluster);
    agent.env("PATH", format!("{bin}:{}", std::env::var("PATH").unwrap()));
    pair.spawn("r1", "agent", agent);
    pair.until_all_is_reported();
    pair.sh("r1", &format!("touch {bin}fail1 {bin}fail2; nft 'add table inet t; add chain inet t f {{ type filter hook forward priority 0; }}; add rule inet t f ip daddr {H2} drop'"));
    pair.until_traced(H2, "denied");
    assert!(!std::fs::exists(format!("{bin}fail2")).unwrap());
}
