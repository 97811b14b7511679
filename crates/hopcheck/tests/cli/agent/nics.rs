//! A NIC's own filters. No virtual port has any, so the test plays the driver and `ethtool`.

use super::pair::{H2, Pair};
use crate::harness::eventually;
use hopcheck_needs::needs;

/// Says that the port `host` has a rule.
const DRIVER: &str = r#"
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int ioctl(int fd, unsigned long call, struct ifreq *request) {
    if (call != SIOCETHTOOL || strcmp(request->ifr_name, "host")) return syscall(SYS_ioctl, fd, call, request);
    struct ethtool_rxnfc *rules = (void *)request->ifr_data;
    rules->rule_cnt = rules->cmd == ETHTOOL_GRXCLSRLCNT;
    return 0;
}
"#;

#[needs("root", "nft", "ping", "cc")]
#[test]
fn a_port_is_unmodelled_while_its_nic_has_a_rule_that_drops() {
    let mut pair = Pair::imported("");
    let dir = pair.path("r1", "");
    std::fs::write(format!("{dir}driver.c"), DRIVER).unwrap();
    pair.sh("r1", &format!("cd {dir}; cc -shared -fPIC driver.c -o driver.so; printf '#!/bin/sh\\ncat {dir}rules' > ethtool; chmod +x ethtool"));
    let set = |pair: &Pair, action: &str| {
        pair.sh("r1", &format!("cd {dir}; echo 'Action: {action}' > new; mv new rules"));
    };
    set(&pair, "Direct to queue 3");
    let mut agent = pair.agent("r1", &pair.cluster);
    agent.env("PATH", format!("{dir}:{}", std::env::var("PATH").unwrap()));
    agent.env("LD_PRELOAD", format!("{dir}driver.so"));
    pair.spawn("r1", "agent", agent);
    pair.until_all_is_reported();
    pair.until_traced(H2, "delivered");
    set(&pair, "Drop");
    eventually("it is declared", || pair.shown().contains("NIC filter on host").then_some(()));
    assert_eq!(pair.traced(H2), "unmodelled");
    set(&pair, "Direct to queue 4");
    pair.until_traced(H2, "delivered");
}
