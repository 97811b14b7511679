//! What no command lists, and what an agent can't see at all.

use super::messages::started;
use super::pair::{H2, Pair};
use crate::harness::{eventually, hopcheck};
use hopcheck_needs::needs;
use netlink_sys::Socket;
use nix::sys::signal::Signal;
use std::net::UdpSocket;

/// Blocks forwarded UDP to the ports 1024 to 2047. `ip` can't add such a policy, and strongSwan does.
fn block_a_range(pair: &Pair) {
    const NEW_POLICY: u16 = 0x13;
    let mut policy = [0; 168];
    policy[32..36].copy_from_slice(&[1024u16, 0xfc00].map(u16::to_be_bytes).concat());
    policy[40..42].copy_from_slice(&2u16.to_ne_bytes());
    policy[44] = 17;
    // No limit on its bytes or packets. Then its direction, and its action.
    policy[56..88].fill(0xff);
    policy[160..162].copy_from_slice(&[2, 1]);
    let words = [NEW_POLICY, 1].map(u16::to_ne_bytes).concat();
    let message = [&184u32.to_ne_bytes()[..], &words, &[0; 8], &policy].concat();
    pair.within("r1", || Socket::new(netlink_sys::protocols::NETLINK_XFRM)?.send(&message, 0))
        .unwrap();
}

#[needs("root", "nft", "ping")]
#[test]
fn the_mask_on_an_ipsec_policys_port_is_read() {
    let pair =
        started("ip xfrm policy add dir fwd dst 0.0.0.0/0 proto udp dport 4096 action block");
    block_a_range(&pair);
    eventually("it is reported", || pair.shown().contains("dport 1024").then_some(()));
    for (port, end) in
        [(2047, "denied"), (4096, "denied"), (2048, "delivered"), (4097, "delivered")]
    {
        let flags = format!("--from r1 --port host --dst {H2} --proto 17 --dport {port}");
        eventually(&format!("{port} is {end}"), || {
            let trace = pair.cluster.run("trace", &Vec::from_iter(flags.split(' ')), "").json();
            (trace[0]["paths"][0]["end"] == end).then_some(())
        });
        let receiver = pair.within("h2", || UdpSocket::bind((H2, port)).unwrap());
        receiver.set_nonblocking(true).unwrap();
        eventually("packets agree", || {
            pair.within("h1", || UdpSocket::bind("0.0.0.0:0")?.send_to(b"?", (H2, port))).unwrap();
            (pair.pings(H2) && receiver.recv(&mut [0]).is_ok() == (end == "delivered"))
                .then_some(())
        });
    }
}

fn start_without_cap_sys_admin(pair: &mut Pair, flags: &[&str]) {
    let mut agent = pair.command("r1", "setpriv");
    agent
        .args(["--bounding-set=-sys_admin", "--inh-caps=-sys_admin"])
        .arg(hopcheck().get_program());
    agent.args(["agent", "--switch", "r1", "--server", &pair.cluster.server]).args(flags);
    pair.spawn("r1", "agent", agent);
    pair.until_all_is_reported();
}

#[needs("root", "nft", "ping", "python3", "setpriv")]
#[test]
fn without_cap_sys_admin_a_program_on_netfilter_counts_wherever_it_is_kept() {
    for is_elsewhere in [false, true] {
        let mut pair = Pair::imported("");
        // With a pin, it is then kept only by other namespaces' mounts and processes.
        let pins = pair.path("r1", "pins");
        let run = r#"python3 -c "$0" host netfilter"#;
        let attach =
            if is_elsewhere { format!("{run} {pins}/link & wait") } else { format!("exec {run}") };
        let mut program = pair.command("r1", "sh");
        program.args(["-ec", &format!("mkdir {pins}; mount -t bpf bpf {pins}; {attach}")]);
        program.arg(include_str!("bpf.py"));
        pair.spawn("r1", "bpf", program);
        eventually("it drops", || (!pair.pings(H2)).then_some(()));
        start_without_cap_sys_admin(&mut pair, &[]);
        let firm = eventually("r1 is known", || Some(pair.traced(H2)).filter(|it| it != "blind"));
        assert!(firm == "unmodelled" && pair.shown().contains("netfilter"), "{firm}");
    }
}

#[needs("root", "nft", "ping", "setpriv")]
#[test]
fn without_cap_sys_admin_the_operators_word_keeps_verdicts_firm() {
    let mut pair = Pair::imported("");
    start_without_cap_sys_admin(&mut pair, &["--no-netfilter-bpf"]);
    pair.until_traced(H2, "delivered");
}

/// The kernel sends nothing, keeps no count, and is the same at both polls. So this is assumed not to happen.
#[needs("root", "nft", "ping", "iptables-legacy")]
#[test]
fn a_legacy_rule_counts_only_if_it_stands_at_a_poll() {
    let pair = started("iptables-legacy -P FORWARD ACCEPT");
    pair.until_all_is_reported();
    let before = pair.seq();
    // So that no poll comes between them.
    pair.signal("r1", "agent", Signal::SIGSTOP);
    pair.sh("r1", "iptables-legacy -A FORWARD -j DROP; iptables-legacy -F");
    pair.signal("r1", "agent", Signal::SIGCONT);
    pair.until_all_is_reported();
    let changes = pair.cluster.run("history", &["--switch", "r1"], "").json();
    let mut later = changes.iter().filter(|it| it["seq"].as_u64() > Some(before));
    assert!(!later.any(|it| it["ops"].to_string().contains("legacy")));
    pair.sh("r1", "iptables-legacy -A FORWARD -j DROP");
    pair.until_traced(H2, "denied");
}
