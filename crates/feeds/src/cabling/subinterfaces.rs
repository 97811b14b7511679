//! Which subinterfaces a cable joins: those of one VLAN.
//!
//! On Linux and SONiC a name such as `eth1.10` gives the VLAN, unless the dump has another. On EOS it
//! doesn't, so without the configuration only their subnets can tell.

use std::collections::BTreeSet;

use hopcheck_model::{Match, Name, Stage};

use crate::device::{Devices, Interface, LinkEnd, is_host, is_link_local};

struct Subinterface<'a> {
    end: LinkEnd,
    interface: &'a Interface,
    /// Its VLAN, or else what follows the dot in its name.
    number: u16,
}

impl Subinterface<'_> {
    fn has_a_subnet_of(&self, other: &Interface) -> bool {
        let subnets = self.interface.addresses.iter();
        let mut subnets = subnets.filter(|it| !is_link_local(it.ip) && !is_host(it.subnet));
        subnets.any(|own| other.addresses.iter().any(|it| it.subnet == own.subnet))
    }

    /// Whether it has a subnet, and none of its siblings has that too.
    fn is_told_by_subnet(&self, siblings: &[Subinterface]) -> bool {
        siblings.iter().filter(|it| self.has_a_subnet_of(it.interface)).count() == 1
    }
}

fn of<'a>(
    devices: &'a Devices,
    LinkEnd { switch, port: parent }: &LinkEnd,
) -> Vec<Subinterface<'a>> {
    let children = devices[switch].ports().filter(|(_, it)| it.parent.as_ref() == Some(parent));
    let numbered = |(name, interface): (&Name, &'a Interface)| {
        let number = interface.vlan.or_else(|| name.rsplit_once('.')?.1.parse().ok())?;
        Some(Subinterface { end: LinkEnd::new(switch, name), interface, number })
    };
    children.filter_map(numbered).collect()
}

/// Returns the pairs that are joined, and adds to `apart` those that surely aren't. A subinterface
/// whose far end can only be guessed is unmodelled.
pub(super) fn pair(
    devices: &mut Devices,
    parents: [LinkEnd; 2],
    apart: &mut BTreeSet<[LinkEnd; 2]>,
) -> Vec<[LinkEnd; 2]> {
    let [ours, theirs] = parents.each_ref().map(|it| of(devices, it));
    let (mut pairs, mut guessed) = (Vec::new(), BTreeSet::new());
    let sorted = |a: &LinkEnd, b: &LinkEnd| [a.min(b).clone(), a.max(b).clone()];
    for (a, b) in ours.iter().flat_map(|a| theirs.iter().map(move |b| (a, b))) {
        let is_known = !a.interface.has_unknown_vlan && !b.interface.has_unknown_vlan;
        let is_joined = match [a.is_told_by_subnet(&ours), b.is_told_by_subnet(&theirs)] {
            _ if is_known => a.number == b.number,
            [true, true] => a.has_a_subnet_of(b.interface),
            [true, _] | [_, true] if !a.has_a_subnet_of(b.interface) => false,
            // With one at each end, there is nothing to mix up.
            _ if ours.len() == 1 && theirs.len() == 1 => a.number == b.number,
            _ => {
                guessed.extend([a.end.clone(), b.end.clone()]);
                a.number == b.number
            }
        };
        if is_joined {
            pairs.push([a.end.clone(), b.end.clone()]);
        } else if a.has_a_subnet_of(b.interface) {
            apart.insert(sorted(&a.end, &b.end));
        }
    }
    // Tagged frames don't come to a port that routes by itself. A bridge may have that VLAN untagged.
    for (tagged, far) in [(&ours, &parents[1]), (&theirs, &parents[0])] {
        let is_plain =
            |end: &LinkEnd| devices[&end.switch].interfaces[&end.port].is_bridge != Some(true);
        if parents.iter().all(is_plain) {
            let tagged = tagged.iter().filter(|it| !it.interface.shares_parent);
            apart.extend(tagged.map(|it| sorted(&it.end, far)));
        }
    }
    for LinkEnd { switch, port } in guessed {
        let device = devices.get_mut(&switch).expect("it has this subinterface");
        let why = "no dump gives its VLAN; add config.txt";
        for stage in [Stage::In, Stage::Out] {
            device.doubt_port(&port, stage, Match::ANY, format!("subinterface {port}"), why);
        }
    }
    pairs
}
