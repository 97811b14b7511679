//! What IPv6 does with no message, or lists unreliably.

use super::messages::started;
use super::pair::{H2_V6, Pair, SELDOM, is_a_gap};
use crate::harness::eventually;
use hopcheck_needs::needs;

#[needs("root", "nft", "ping")]
#[test]
fn an_address_that_goes_and_returns_within_a_reading_leaves_a_gap() {
    let pair = started("");
    pair.unseen("addr del fd01:1::1/64 dev host\naddr add fd01:1::1/64 dev host nodad");
    eventually("it says so", || pair.verdicts().into_iter().find(is_a_gap));
}

#[needs("root", "nft", "ping", "python3")]
#[test]
fn a_route_expires_when_an_advertisement_has_shortened_its_life() {
    let pair = started("echo 2 > /proc/sys/net/ipv6/conf/up1/accept_ra; ip route del fd01:2::/64");
    let advertise = |seconds: u16| {
        let script = format!(
            "from socket import *; from struct import pack; s = socket(AF_INET6, SOCK_RAW, 58); \
             s.setsockopt(IPPROTO_IPV6, IPV6_MULTICAST_HOPS, 255); \
             s.sendto(pack('!BBHBBHII', 134, 0, 0, 64, 0, {seconds}, 0, 0), ('ff02::1', 0, 0, if_nametoindex('up1')))"
        );
        pair.sh("r2", &format!("python3 -c \"{script}\""));
    };
    // Or the kernel would soon collect the route, and announce that.
    pair.sh("r1", "echo 3600 > /proc/sys/net/ipv6/route/gc_interval");
    advertise(1800);
    pair.until_traced(H2_V6, "delivered");
    advertise(1);
    pair.until_traced(H2_V6, "no_route");
}

/// With a table of many datagrams, and a route at its start that keeps coming and going.
fn churn(pair: &mut Pair) {
    let route = |it| format!("route add fd64::{it:x} via fd01:1::10\n");
    pair.batch(&String::from_iter((0..20_000).map(route)));
    let script = "while echo route add fd00::1 via fd01:1::10 && echo route del fd00::1; do sleep 0.001; done > \"$0\" & exec ip -batch \"$0\"";
    let (mut command, pipe) = (pair.command("r1", "sh"), pair.path("r1", "pipe"));
    pair.sh("r1", &format!("mkfifo {pipe}"));
    command.args(["-c", script, &pipe]);
    pair.spawn("r1", "churn", command);
}

#[needs("root", "nft", "ping")]
#[test]
fn amid_deletions_the_table_is_read_whole_and_a_flushed_route_goes() {
    let mut pair = Pair::imported("echo 1 > /proc/sys/net/ipv6/route/skip_notify_on_dev_down");
    churn(&mut pair);
    let mut agent = pair.agent("r1", &pair.cluster);
    agent.args(SELDOM);
    pair.spawn("r1", "agent", agent);
    let firm = || Some(pair.shown()).filter(|it| !it.contains("unchecked"));
    let shown = eventually("it is read", || firm().filter(|it| it.contains("fd64::")));
    assert_eq!(shown.matches("\"fd64::").count(), 20_000);
    pair.batch("link set up1 down");
    eventually("the route has gone", || firm().filter(|it| !it.contains("fd01:2::/64")));
}
