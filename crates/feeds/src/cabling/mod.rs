//! Finds the links between devices: from cables, and then from their addresses and next hops.
//!
//! Cabling names physical ports, whereas routes name bonds, subinterfaces and VLANs. A link joins
//! the interfaces that route.

mod declared;
mod lldp;
mod management;
mod segments;
mod subinterfaces;
mod trunks;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use hopcheck_model::Name;

pub use declared::is_cabling_file;
pub use lldp::read_lldp;
pub use management::managed_by_eth0;
pub use segments::{add_part, agree_on_lans};

use crate::device::{Device, Devices, InterfaceKind, LinkEnd, Neighbour};
use crate::import::note_some;

#[derive(Default)]
struct Links {
    links: BTreeSet<[LinkEnd; 2]>,
    used: BTreeSet<LinkEnd>,
    /// The pairs that share a cable but no VLAN, whatever their addresses say.
    apart: BTreeSet<[LinkEnd; 2]>,
}

impl Links {
    fn add(&mut self, mut ends: [LinkEnd; 2]) {
        ends.sort();
        if !ends.iter().any(|end| self.used.contains(end)) && !self.apart.contains(&ends) {
            self.used.extend(ends.clone());
            self.links.insert(ends);
        }
    }

    /// An interface that leads to several others, as a bond to two switches does, is on no one link.
    fn add_unrivalled(&mut self, pairs: BTreeSet<[LinkEnd; 2]>) {
        let mut others = BTreeMap::<&LinkEnd, BTreeSet<&LinkEnd>>::new();
        for (own, other) in pairs.iter().flat_map(|[a, b]| [(a, b), (b, a)]) {
            others.entry(own).or_default().insert(other);
        }
        pairs
            .iter()
            .filter(|ends| ends.iter().all(|it| others[it].len() == 1))
            .for_each(|it| self.add(it.clone()));
    }
}

pub fn links(
    dir: &Path,
    devices: &mut Devices,
    notes: &mut BTreeSet<String>,
) -> anyhow::Result<BTreeSet<[LinkEnd; 2]>> {
    let declared = declared::read(dir)?;
    declared.cables.iter().flatten().try_for_each(|end| must_name_one_port(devices, end))?;
    note_some("keys of cabling.json were passed over", &declared.unknown_keys, notes);
    management::mark(devices, declared.management.as_deref(), notes);
    let mut heard = Vec::new();
    for device in devices.values() {
        for neighbour in &device.neighbours {
            let far = far_port(devices, neighbour).unwrap_or_else(|| {
                notes.insert(format!(
                    "{}'s {} hears {}'s {:?}, which its dumps lack",
                    device.name, neighbour.port, neighbour.system, neighbour.port_id
                ));
                Name::default()
            });
            heard.push([
                LinkEnd::new(&device.name, &neighbour.port),
                LinkEnd::new(&neighbour.system, &far),
            ]);
        }
    }
    let (mut links, mut adjacent, mut plugged) = (Links::default(), BTreeSet::new(), Vec::new());
    for cables in [declared.cables, heard] {
        let mut pairs = BTreeSet::new();
        for cable in cables {
            let Some([a, b]) = plug(devices, &cable, notes) else { continue };
            adjacent.extend([
                (a.switch.clone(), b.switch.clone()),
                (b.switch.clone(), a.switch.clone()),
            ]);
            plugged.push([a.clone(), b.clone()]);
            pairs.extend(routed_over(devices, [a, b], &mut links.apart));
        }
        links.add_unrivalled(pairs);
    }
    segments::join(devices, &adjacent, &mut links);
    trunks::doubt_uncarried(devices, &plugged, &links.links);
    if declared.management.is_none() {
        management::mark_unlinked(devices, &links.used, devices.len(), notes);
    }
    Ok(links.links)
}

/// Other sources change the case of host names, and add or drop a domain.
fn find_device<'a>(devices: &'a Devices, system: &str) -> Option<&'a Device> {
    let only = |is_it: &dyn Fn(&str) -> bool| {
        let mut all = devices.values().filter(|it| is_it(&it.name));
        all.next().filter(|_| all.next().is_none())
    };
    let short = |name: &str| name.split('.').next().unwrap_or_default().to_lowercase();
    let but_for_a_domain =
        |name: &str| !(name.contains('.') && system.contains('.')) && short(name) == short(system);
    devices
        .get(system)
        .or_else(|| only(&|name| name.eq_ignore_ascii_case(system)))
        .or_else(|| only(&but_for_a_domain))
}

/// By its name in any case, an alias or its MAC address. containerlab calls `Ethernet1` `eth1`.
fn find_port<'a>(device: &'a Device, port: &str) -> Option<&'a Name> {
    let by_name = |port: &str| device.interfaces.keys().find(|it| it.eq_ignore_ascii_case(port));
    let bare = |text: &str| text.replace([':', '.', '-'], "").to_lowercase();
    let is_alias = |it: &Name| it == port || bare(it).len() == 12 && bare(it) == bare(port);
    // A bond, a VLAN or a bridge shares its address with what it is made of.
    let mut aliased = device.interfaces.iter().filter(|(name, it)| {
        !port.is_empty()
            && it.aliases.iter().any(is_alias)
            && it.parent.is_none()
            && device.members(name).next().is_none()
    });
    let by_alias = || aliased.next().filter(|_| aliased.next().is_none()).map(|it| it.0);
    let spelled_out =
        || by_name(&format!("Ethernet{}", port.strip_prefix("eth")?.replace('_', "/")));
    let cut = || if let [only] = device.ports_cut_from(port)[..] { Some(only) } else { None };
    by_name(port).or_else(by_alias).or_else(spelled_out).or_else(cut)
}

fn must_name_one_port(devices: &Devices, LinkEnd { switch, port }: &LinkEnd) -> anyhow::Result<()> {
    let Some(device) = find_device(devices, switch) else { return Ok(()) };
    let alike = device.ports_cut_from(port).into_iter();
    let numbered = Vec::from_iter(alike.flat_map(|it| &device.interfaces[it].aliases));
    anyhow::ensure!(
        numbered.is_empty() || find_port(device, port).is_some(),
        "a cable ends at {switch}'s {port}, but OpenFlow cuts several ports' names to the same; \
        name it with its number, as one of {numbered:?}"
    );
    Ok(())
}

/// `None` if the neighbour's dumps list its interfaces, and none is the one that was heard.
fn far_port(
    devices: &Devices,
    Neighbour { system, port_id, description, .. }: &Neighbour,
) -> Option<Name> {
    let Some(device) = find_device(devices, system) else { return Some(port_id.clone()) };
    let known = find_port(device, port_id).or_else(|| find_port(device, description));
    let is_a_name = port_id.starts_with(char::is_alphabetic) && !port_id.contains(':');
    known.cloned().or((!device.lists_interfaces && is_a_name).then(|| port_id.clone()))
}

/// The two physical ports of a cable, if it is one between two devices' data ports.
fn plug(
    devices: &mut Devices,
    cable: &[LinkEnd; 2],
    notes: &mut BTreeSet<String>,
) -> Option<[LinkEnd; 2]> {
    let find = |LinkEnd { switch, port }: &LinkEnd| {
        let device = find_device(devices, switch)?;
        Some(LinkEnd::new(&device.name, find_port(device, port).unwrap_or(port)))
    };
    let found = [&cable[0], &cable[1]].map(find);
    let [Some(a), Some(b)] = found.clone() else {
        let LinkEnd { switch, port } = found.iter().flatten().next()?;
        let other = Some(cable[usize::from(found[0].is_some())].switch.as_str())
            .filter(|it| !it.is_empty());
        notes.insert(format!(
            "{} has no dump, so {switch}'s {port} is an edge port",
            other.unwrap_or("a neighbour")
        ));
        lead_outside(devices.get_mut(switch).expect("it was found"), port);
        return None;
    };
    let is_unfit = |LinkEnd { switch, port }: &LinkEnd| {
        port.is_empty() || devices[switch].kind_of(port) == InterfaceKind::Management
    };
    (a.switch != b.switch && !is_unfit(&a) && !is_unfit(&b)).then_some(())?;
    for LinkEnd { switch, port } in [&a, &b] {
        if !devices[switch].interfaces.contains_key(port) {
            notes.insert(format!("a cable ends at {switch}'s {port}, which its dumps lack"));
            let device = devices.get_mut(switch).expect("it was found");
            device.interface(port).is_down = device.lists_interfaces;
        }
    }
    Some([a, b])
}

/// The pairs of routed interfaces that a cable joins.
fn routed_over(
    devices: &mut Devices,
    cable: [LinkEnd; 2],
    apart: &mut BTreeSet<[LinkEnd; 2]>,
) -> Vec<[LinkEnd; 2]> {
    let [a, b] = cable.map(|LinkEnd { switch, port }| {
        let master = devices[&switch].interfaces[&port].master.clone();
        LinkEnd { switch, port: master.unwrap_or(port) }
    });
    // A bridge leads to its other members too, so only addresses show who is on it.
    let is_routed = |LinkEnd { switch, port }: &LinkEnd| {
        let device = &devices[switch];
        let is_shared =
            |it: &crate::Interface| it.is_bridge == Some(true) && device.members(port).count() > 1;
        device.interfaces.get(port).is_some_and(|it| it.is_port() && !is_shared(it))
    };
    // Likewise, only addresses show whether a frame is for a port or for one of its macvlans.
    let is_whole = |end: &LinkEnd| {
        let takes_some = |it: &crate::Interface| {
            it.shares_parent && it.parent.as_ref() == Some(&end.port) && !it.addresses.is_empty()
        };
        is_routed(end) && !devices[&end.switch].interfaces.values().any(takes_some)
    };
    let mut pairs = Vec::from_iter((is_whole(&a) && is_whole(&b)).then(|| [a.clone(), b.clone()]));
    if is_routed(&a) && is_routed(&b) {
        pairs.extend(subinterfaces::pair(devices, [a, b], apart));
    }
    pairs
}

/// Marks the interfaces that route over this physical port.
fn lead_outside(device: &mut Device, port: &Name) {
    let bond = device.interfaces.get(port).and_then(|it| it.master.clone());
    let carrier = bond.as_ref().unwrap_or(port);
    for (name, interface) in &mut device.interfaces {
        interface.leads_outside |= name == carrier || interface.parent.as_ref() == Some(carrier);
    }
}
