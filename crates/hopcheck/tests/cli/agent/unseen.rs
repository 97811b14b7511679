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

/// Runs a script, whose `$0` is the text of `bpf.py`, and then r1's agent with the mounts that it has made.
fn start_without_cap_sys_admin(pair: &mut Pair, script: &str) {
    let mut agent = pair.command("r1", "sh");
    let setpriv = r#"exec setpriv --bounding-set=-sys_admin --inh-caps=-sys_admin "$@""#;
    agent.args(["-ec", &format!("{script}\n{setpriv}"), include_str!("bpf.py")]);
    agent.arg(hopcheck().get_program());
    agent.args(["agent", "--switch", "r1", "--server", &pair.cluster.server]);
    pair.spawn("r1", "agent", agent);
    pair.until_all_is_reported();
}

fn attach(pair: &mut Pair, node: &str) {
    let mut program = pair.command(node, "python3");
    program.args(["-c", include_str!("bpf.py"), "host", "netfilter"]);
    pair.spawn(node, "bpf", program);
}

#[needs("root", "nft", "ping", "python3", "setpriv")]
#[test]
fn a_program_on_netfilter_is_noticed_without_cap_sys_admin() {
    let mut pair = Pair::imported("");
    // A host forwards nothing, so this one drops nothing.
    attach(&mut pair, "h2");
    attach(&mut pair, "r1");
    eventually("it drops", || (!pair.pings(H2)).then_some(()));
    start_without_cap_sys_admin(&mut pair, "");
    pair.until_traced(H2, "unmodelled");
    assert!(pair.shown().contains("BPF in netfilter"));
    pair.kill("r1", "bpf");
    pair.until_traced(H2, "delivered");
}

#[needs("root", "nft", "ping", "python3", "setpriv")]
#[test]
fn a_pinned_program_on_netfilter_is_noticed_without_cap_sys_admin() {
    let mut pair = Pair::imported("");
    let pins = pair.path("r1", "pins");
    let mount = format!("mkdir {pins}; mount -t bpf bpf {pins}; mkdir {pins}/own");
    let pin = format!(r#"python3 -c "$0" host netfilter {pins}/own/link"#);
    let script = format!("{mount}; {pin} & until [ -e {pins}/own/link ]; do sleep 0.1; done");
    start_without_cap_sys_admin(&mut pair, &script);
    assert!(pair.shown().contains("BPF in netfilter") && !pair.pings(H2));
}

#[needs("root", "nft", "ping", "iptables-legacy")]
#[test]
#[should_panic(expected = "the rule goes unseen")]
fn known_issue_a_legacy_rule_that_comes_and_goes_between_two_polls_is_noticed() {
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
    assert!(later.any(|it| it["ops"].to_string().contains("legacy")), "the rule goes unseen");
}
