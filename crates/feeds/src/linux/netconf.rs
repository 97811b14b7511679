//! The kernel's switches for forwarding and for reverse-path checks, from `ip -j netconf`.

use std::collections::BTreeMap;

use hopcheck_model::{Family, Name};
use serde::Deserialize;
use serde_json::Value;

use crate::device::{Device, ReversePath};
use crate::files;

/// Its other settings are for multicast and neighbours.
#[derive(Default, Deserialize)]
#[serde(default)]
struct NetconfEntry {
    family: String,
    interface: Name,
    forwarding: Option<bool>,
    rp_filter: Value,
    ignore_routes_with_linkdown: bool,
}

/// Call it once the device has its interfaces.
pub fn add_netconf(device: &mut Device, text: &str) -> anyhow::Result<()> {
    let all: Vec<NetconfEntry> = files::json(text)?;
    let all =
        BTreeMap::from_iter(all.iter().map(|it| ((it.family.as_str(), it.interface.as_str()), it)));
    anyhow::ensure!(all.contains_key(&("inet", "all")), "it is not `ip -j netconf`");
    let lists_addresses = device.lists_interfaces && device.addresses().any(|it| it.is_ipv4());
    for (name, interface) in &mut device.interfaces {
        let is_off = |key| all.get(&key).is_some_and(|it| it.forwarding == Some(false));
        // IPv4 goes by the arrival port's switch, and IPv6 by the one for all.
        interface.does_not_forward.extend(is_off(("inet", name)).then_some(Family::V4));
        interface.does_not_forward.extend(is_off(("inet6", "all")).then_some(Family::V6));
        let ignores = |key| all.get(&key).is_some_and(|it| it.ignore_routes_with_linkdown);
        let in_ipv4 = ignores(("inet", name)) || ignores(("inet", "all"));
        interface.ignores_linkdown.extend(in_ipv4.then_some(Family::V4));
        interface.ignores_linkdown.extend(ignores(("inet6", name)).then_some(Family::V6));
        let mode = |name| match &all.get(&("inet", name))?.rp_filter {
            Value::Null => None,
            mode if mode == "off" => None,
            mode if mode == "strict" => Some(ReversePath::Strict),
            _ => Some(ReversePath::Loose),
        };
        // On a port with no address, the kernel fails a source before it looks at the mode.
        let is_unnumbered =
            lists_addresses && !interface.addresses.iter().any(|it| it.ip.is_ipv4());
        let mode = mode("all").max(mode(name));
        interface.reverse_path =
            mode.map(|it| if is_unnumbered { ReversePath::Strict } else { it });
    }
    Ok(())
}
