//! The ACLs and policies that `show running-config` puts on ports. Their rules aren't read.

use hopcheck_model::{Family, Match, Name, Prefix, Stage};

use crate::device::{Device, InterfaceKind};

/// Call it once the device has its interfaces.
pub(super) fn add_policies(device: &mut Device, text: &str) -> anyhow::Result<()> {
    anyhow::ensure!(
        text.lines().any(|it| it.starts_with("interface ")),
        "it has no interface; run `show running-config` again"
    );
    let mut port: Option<Name> = None;
    for line in text.lines() {
        if !line.starts_with(' ') {
            port = line.strip_prefix("interface ").map(|it| it.trim().into());
        }
        let words = Vec::from_iter(line.split_whitespace());
        let Some((port, (family, stage))) = port.as_ref().zip(policy(&words)) else { continue };
        let packets = Match { dst: family.map(|it| Prefix::all(it).into()), ..Match::ANY };
        let (id, why) = (format!("{} on {port}", words.join(" ")), "its rules aren't read");
        let interface = device.interfaces.get(port);
        match interface.map_or(InterfaceKind::by_name(port), |it| it.kind) {
            InterfaceKind::Management | InterfaceKind::Loopback => {}
            _ if interface.is_some_and(|it| it.is_port() && !it.addresses.is_empty()) => {
                device.doubt_port(port, stage, packets, id, why)
            }
            // It may carry the packets of any VLAN.
            _ => device.add_unmodelled(id, packets, None, why),
        }
    }
    Ok(())
}

/// The packets that a line of an interface's settings may drop or divert.
fn policy(words: &[&str]) -> Option<(Option<Family>, Stage)> {
    let family = match *words {
        ["ip", "access-group" | "verify", ..] => Some(Family::V4),
        ["ipv6", "access-group" | "verify", ..] => Some(Family::V6),
        ["mac", "access-group", ..] | ["traffic-policy", ..] => None,
        ["service-policy", "type", "pbr", ..] => None,
        _ => return None,
    };
    let leaves = words.last() == Some(&"out") || words.get(1) == Some(&"output");
    Some((family, if leaves { Stage::Out } else { Stage::In }))
}
