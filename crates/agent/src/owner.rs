//! Sees to it that a switch has one agent, on the right router.
//!
//! Each resync is a claim to the switch, and names the agent. A `seq` is given only once, so the log
//! has one latest claim, and every other agent ends when it reads that. The checks before the first
//! claim only keep a newcomer from taking a switch that isn't its own, or whose agent is well.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use anyhow::bail;
use hopcheck_api::AgentClaim;
use hopcheck_model::{Name, Op, SwitchInterfaces};

const NAME_BEGINS: &str = "the agent on ";

/// What tells this run's claims from any other's.
#[derive(Clone)]
pub struct OwnerClaim(Name);

impl OwnerClaim {
    pub fn of_this_process() -> OwnerClaim {
        let host = std::fs::read_to_string("/proc/sys/kernel/hostname").unwrap_or_default();
        let (host, pid, now_us) = (host.trim(), std::process::id(), hopcheck_api::unix_us());
        OwnerClaim(format!("{NAME_BEGINS}{host} (process {pid}, run {now_us})").into())
    }

    /// It alters nothing. It is an operation because only those tell a rival's change from a repeat.
    pub fn op(&self) -> Op {
        Op::DeleteUnmodelled { id: self.0.clone() }
    }

    /// Fails if the last claim among the changes that this agent had yet to read is another's.
    pub fn must_stand(&self, switch: &str, last: Option<AgentClaim>) -> anyhow::Result<()> {
        let Some(rival) = last.filter(|it| it.agent != self.0.as_str()) else { return Ok(()) };
        let name = Some(rival.agent.as_str()).filter(|it| it.starts_with(NAME_BEGINS));
        bail!(
            "another agent is reporting for {switch:?}: {} took it over with seq {}; check --switch, or stop that one",
            name.unwrap_or("one whose name isn't known"),
            rival.seq
        )
    }
}

/// Fails if the router's addresses show that it isn't this switch. Only those count that the cluster
/// has for one switch alone.
pub fn must_be_the_switch(
    switch: &Name,
    addresses: &BTreeSet<IpAddr>,
    declared: &[SwitchInterfaces],
) -> anyhow::Result<()> {
    const ADVICE: &str = "check --switch, or give --renumbered if this router is that switch";
    let mut holders: BTreeMap<IpAddr, BTreeSet<&Name>> = BTreeMap::new();
    for SwitchInterfaces { switch, interfaces } in declared {
        let all = interfaces.iter().flat_map(|it| &it.addresses);
        for address in all.filter(|it| can_tell_routers_apart(it.ip)) {
            holders.entry(address.ip).or_default().insert(switch);
        }
    }
    holders.retain(|_, all| all.len() == 1);
    let mut counts: BTreeMap<&Name, usize> = BTreeMap::new();
    for holder in addresses.iter().filter_map(|it| holders.get(it)).flatten() {
        *counts.entry(holder).or_default() += 1;
    }
    let own = counts.get(switch).copied().unwrap_or_default();
    if let Some((other, _)) = counts.iter().filter(|it| *it.1 > own).max_by_key(|it| it.1) {
        bail!("this router has the addresses of {other:?}, not those of {switch:?}; {ADVICE}");
    }
    match holders.iter().find(|it| own == 0 && it.1.contains(switch)) {
        Some((one, _)) => {
            bail!("this router has none of the addresses of {switch:?}, such as {one}; {ADVICE}")
        }
        None => Ok(()),
    }
}

fn can_tell_routers_apart(ip: IpAddr) -> bool {
    let is_link_local = match ip {
        IpAddr::V4(ip) => ip.is_link_local(),
        IpAddr::V6(ip) => ip.is_unicast_link_local(),
    };
    !ip.is_loopback() && !is_link_local
}

#[cfg(test)]
mod tests {
    use super::*;

    fn complaint(switch: &str, addresses: &[&str]) -> Option<String> {
        let declare = |(switch, addresses): (&str, &[&str])| {
            let interfaces = serde_json::json!([{"name": "p", "addresses": addresses}]);
            let interfaces = serde_json::from_value(interfaces).unwrap();
            SwitchInterfaces { switch: switch.into(), interfaces }
        };
        let declared = [
            ("a", &["10.0.0.1/24", "10.0.1.1/24", "10.9.9.9/32"][..]),
            ("b", &["10.0.0.2/24", "10.9.9.9/32"]),
            ("bare", &["127.0.0.1/8", "fe80::1/64"]),
        ];
        let addresses = addresses.iter().map(|it| it.parse().unwrap()).collect();
        let checked = must_be_the_switch(&switch.into(), &addresses, &declared.map(declare));
        checked.err().map(|it| it.to_string())
    }

    #[test]
    fn a_router_is_known_by_the_addresses_that_no_other_switch_has() {
        assert_eq!(complaint("a", &["10.0.1.1", "10.7.7.7"]), None);
        assert_eq!(complaint("a", &["10.0.1.1", "10.0.0.2"]), None, "an address may move");
        assert_eq!(complaint("bare", &["fe80::2"]), None);
        assert_eq!(complaint("new", &["10.7.7.7", "10.9.9.9", "127.0.0.1"]), None);
        assert!(complaint("a", &["10.9.9.9"]).unwrap().contains("none of the addresses"));
        for switch in ["a", "new"] {
            assert!(complaint(switch, &["10.0.0.2"]).unwrap().contains(r#"addresses of "b""#));
        }
    }
}
