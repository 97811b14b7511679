//! What the agent refuses.

use super::lab::FPM_ROUTER;
use super::nodes::Nodes;
use super::{converged, shown, until_shown};
use crate::harness::{eventually, hopcheck};
use hopcheck_needs::needs;

#[needs("root", "ip", "tc")]
#[test]
fn an_agent_says_which_command_it_lacks() {
    let nodes = Nodes::new(&["r1"]);
    let bin = nodes.path("r1", "");
    nodes.sh("r1", &format!("ln -s $(command -v ip) $(command -v tc) {bin}"));
    let mut agent = hopcheck();
    agent.env("PATH", bin).args(["agent", "--switch", "r1", "--server", "127.0.0.1:1"]);
    let output = nodes.within("r1", || agent.output().unwrap());
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(2));
    assert!(complaint.contains("`nft` isn't on the PATH; install nftables"), "{complaint}");
}

#[needs("root", "/usr/lib/frr/zebra", "nft", "setpriv", "bash")]
#[test]
fn only_zebras_user_can_send_routes() {
    let mut lab = converged();
    lab.kill(FPM_ROUTER, "zebra");
    until_shown(&lab, FPM_ROUTER, "set_unmodelled", true);
    // Taken for zebra, a connection that says nothing would empty the switch's tables.
    let connect = "exec 3<> /dev/tcp/127.0.0.1/2620; timeout 30 cat <&3";
    lab.sh(FPM_ROUTER, &format!("setpriv --reuid 65534 bash -c '{connect}'"));
    eventually("the agent says so", || {
        let log = std::fs::read_to_string(lab.path(FPM_ROUTER, "agent.err")).unwrap();
        (log.contains("isn't zebra's") && log.contains("65534")).then_some(())
    });
    let tables = shown(&lab, FPM_ROUTER);
    assert!(tables.contains("10.1.2.0/24") && tables.contains("set_unmodelled"), "{tables}");
    lab.start_daemon(FPM_ROUTER, "zebra");
    until_shown(&lab, FPM_ROUTER, "set_unmodelled", false);
}
