//! What can drop or divert packets, and is only noticed: `tc`, BPF programs, a NIC's filters, IPVS, and the legacy tables for bridges and ARP.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr};

use hopcheck_model::{Hook, Match, Name, Stage};

use super::IpLinks;
use super::queues::{Filters, acting_qdiscs};
use crate::device::{Device, InterfaceKind, host};
use crate::files::Dumps;

/// Call it once the device has its interfaces.
pub(super) fn read(device: &mut Device, links: &IpLinks, dumps: &Dumps) -> anyhow::Result<()> {
    let mut filters = Filters::default();
    dumps.each(&["tc-filters.txt"], |text| filters.read(text))?;
    let mut hooked = BTreeSet::from_iter(filters.acting.iter().cloned());
    dumps.each(&["qdisc.txt"], |text| {
        hooked.extend(acting_qdiscs(text, &filters)?);
        Ok(())
    })?;
    dumps.each(&["bpf.txt"], |text| {
        hooked.extend(text.lines().filter_map(tcx_hook));
        let mut netfilter = text.lines().skip_while(|it| *it != "netfilter:").skip(1);
        if netfilter.next().is_some_and(|it| it.contains("prog_id")) {
            device.add_unmodelled("BPF in netfilter", Match::ANY, None, "it is a program");
        }
        Ok(())
    })?;
    for (name, stage) in hooked {
        let id = format!("tc on {name}{}", if stage == Stage::Out { ", leaving" } else { "" });
        links.add_unmodelled(device, &name, stage, id, "it may drop or redirect packets");
    }
    dumps.each(&["ethtool.txt"], |text| {
        for name in filtering_nics(text)? {
            let id = format!("NIC filter on {name}");
            links.add_unmodelled(
                device,
                &name,
                Stage::In,
                id,
                "it drops packets, or gives them away",
            );
        }
        Ok(())
    })?;
    dumps.each(&["ebtables-legacy.txt"], |text| {
        let bridges = device.ports().filter(|(_, it)| it.is_bridge == Some(true));
        let bridges = Vec::from_iter(bridges.filter(|_| has_rules(text)).map(|it| it.0.clone()));
        for (name, stage) in bridges.iter().flat_map(|it| [(it, Stage::In), (it, Stage::Out)]) {
            let id = format!("ebtables-legacy on {name}");
            links.add_unmodelled(device, name, stage, id, "its rules aren't read");
        }
        Ok(())
    })?;
    dumps.each(&["arptables-legacy.txt"], |text| {
        if has_rules(text) {
            device.add_unmodelled("arptables-legacy", Match::ANY, None, "its rules aren't read");
        }
        Ok(())
    })?;
    dumps.each(&["ipvs.txt"], |text| {
        doubt_services(device, text);
        Ok(())
    })?;
    Ok(())
}

impl IpLinks {
    /// Declares that anything may happen to the packets that arrive by an interface, or leave by it.
    pub(super) fn add_unmodelled(
        &self,
        device: &mut Device,
        name: &Name,
        stage: Stage,
        id: String,
        why: &str,
    ) {
        let ports = device.ports().filter(|it| self.lower(it.0).contains(name));
        let ports = Some(ports.map(|it| it.0).collect());
        let hook = match device.kind_of(name) {
            InterfaceKind::Loopback => return,
            InterfaceKind::Port | InterfaceKind::Management => {
                Some(Hook::Filter { stage, priority: i64::MAX, ports })
            }
            InterfaceKind::Vrf | InterfaceKind::Vxlan | InterfaceKind::OtherTunnel => None,
        };
        device.add_unmodelled(id, Match::ANY, hook, why);
    }
}

/// Each listing of `ethtool -n` follows a line such as `dev eth1`.
pub fn filtering_nics(text: &str) -> anyhow::Result<BTreeSet<Name>> {
    anyhow::ensure!(
        text.trim().is_empty() || text.starts_with("dev "),
        "it must begin with a line like `dev eth1`"
    );
    let (mut filtering, mut name) = (BTreeSet::new(), "");
    for line in text.lines().map(str::trim) {
        name = line.strip_prefix("dev ").unwrap_or(name);
        let action = line.strip_prefix("Action: ");
        filtering
            .extend(action.filter(|it| !it.starts_with("Direct to queue")).map(|_| name.into()));
    }
    Ok(filtering)
}

/// From a line of `bpftool net`, such as `eth1(3) tcx/ingress guard prog_id 7`.
fn tcx_hook(line: &str) -> Option<(Name, Stage)> {
    let (interface, hook) = line.split_once(") tcx/")?;
    let stage = if hook.starts_with("ingress") { Stage::In } else { Stage::Out };
    Some((interface.rsplit_once('(')?.0.into(), stage))
}

/// In the output of a `-save` command.
fn has_rules(text: &str) -> bool {
    let drops = |line: &str| line.starts_with(':') && line.split(' ').nth(1) == Some("DROP");
    text.lines().any(|line| line.starts_with("-A") || drops(line))
}

/// From `/proc/net/ip_vs`, which has a line such as `TCP  0A000001:0050 rr` for each service, and then
/// one such as `-> 0A000002:0050 Masq 1 0 0` for each of its real servers.
fn doubt_services(device: &mut Device, text: &str) {
    let address = |text: &str| {
        text.rsplit_once(':').and_then(|(it, _)| match it.strip_prefix('[') {
            Some(it) => it.trim_end_matches(']').parse().ok(),
            None => u32::from_str_radix(it, 16).ok().map(|it| Ipv4Addr::from(it).into()),
        })
    };
    let to = |ip: Option<IpAddr>| Match { dst: ip.map(|it| host(it).into()), ..Match::ANY };
    let mut servers = BTreeSet::new();
    for line in text.lines() {
        match Vec::from_iter(line.split_whitespace())[..] {
            [kind @ ("TCP" | "UDP" | "SCTP" | "FWM"), service, ..] => {
                let (id, why) =
                    (format!("IPVS {kind} {service}"), "it balances connections over other hosts");
                device.add_unmodelled(id, to(address(service)), None, why);
            }
            ["->", server, ..] => servers.extend(address(server)),
            _ => {}
        }
    }
    for server in servers {
        let (id, hook) = (format!("IPVS, its server {server}"), Hook::Route { length: 128 });
        device.add_unmodelled(id, to(Some(server)), Some(hook), "IPVS sends packets there");
    }
}
