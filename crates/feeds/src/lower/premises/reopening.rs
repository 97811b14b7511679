//! Lets an import's tables remember a shut, and says which ports lose something with one.

use hopcheck_model::{Name, Op, Premise, Tables, VolatilePorts};

use crate::device::{Address, Device, Interface, is_link_local, mac_in};

pub(crate) fn claim_unshut_ports(device: &Device, tables: &mut Tables) {
    if device.is_openflow {
        return;
    }
    let ports = Vec::from_iter(tables.premises.dumped_ports().map(|it| it.port.clone()));
    let whole = |port: &Name| {
        let own = device.interfaces.get(port)?;
        device.interfaces.get_key_value(own.part_of.as_ref().unwrap_or(port))
    };
    let those = |loses: &dyn Fn(&Name, &Interface) -> bool| {
        let loses = |port: &&Name| whole(port).is_some_and(|(name, own)| loses(name, own));
        ports.iter().filter(|_| device.is_linux).filter(loses).collect()
    };
    let volatile = VolatilePorts {
        addresses: those(&|_, own| own.addresses.iter().any(|it| is_lost(it, own))),
        next_hops: those(&|name, _| device.next_hop_object_ports.contains(name)),
    };
    let all = ports.iter().map(|it| Premise::of_unshut(it));
    let all = all.chain((!ports.is_empty()).then(|| Premise::of_volatile(volatile)));
    all.for_each(|it| tables.apply(&Op::SetPremise(it.into())));
}

/// The kernel keeps no link-local address, and makes the one from the MAC address afresh.
fn is_lost(&Address { ip, .. }: &Address, own: &Interface) -> bool {
    ip.is_ipv6() && if is_link_local(ip) { mac_in(ip).is_none() } else { !own.keeps_addresses }
}
