//! The VLANs that a switched port carries.

use std::collections::BTreeMap;

use hopcheck_model::Name;

use super::RunningConfig;
use super::line::{self, ConfigLine};
use crate::device::Device;

const DEFAULT_VLAN: u16 = 1;

impl RunningConfig<'_> {
    /// The VLAN interfaces whose frames take a port, each with their tag. `None` if it has a setting that isn't read.
    pub(super) fn switched_vlans(
        &self,
        device: &Device,
        port: &ConfigLine,
    ) -> Option<BTreeMap<Name, Option<u16>>> {
        let (mut is_a_trunk, mut access, mut native) = (false, DEFAULT_VLAN, Some(DEFAULT_VLAN));
        let (mut allowed, mut groups) = (line::vlans("all"), Vec::new());
        for setting in port.settings(&["switchport"]) {
            match *setting {
                [] | ["mode", "access"] | ["port-security", ..] => {}
                ["mode", "trunk"] => is_a_trunk = true,
                ["access", "vlan", vlan] => access = vlan.parse().ok()?,
                ["trunk", "native", "vlan", vlan] => native = vlan.parse().ok(),
                ["trunk", "allowed", "vlan", list] => allowed = line::vlans(list),
                ["trunk", "allowed", "vlan", "add", list] => allowed.extend(line::vlans(list)),
                ["trunk", "group", group] => groups.push(group),
                _ => return None,
            }
        }
        // A subinterface that bridges names its VLAN in another way.
        (!port.words[1].contains('.')).then_some(())?;
        let tag = |vlan: u16| {
            let own_groups = self.trunk_groups.get(&vlan);
            let is_allowed = allowed.iter().any(|it| it.contains(&vlan))
                && own_groups.is_none_or(|own| own.iter().any(|it| groups.contains(it)));
            match is_a_trunk {
                true => is_allowed.then(|| Some(vlan).filter(|&it| Some(it) != native)),
                false => (vlan == access).then_some(None),
            }
        };
        let carried =
            |name: &Name| Some((name.clone(), tag(name.strip_prefix("Vlan")?.parse().ok()?)?));
        Some(device.interfaces.keys().filter_map(carried).collect())
    }
}

/// By VLAN. With any, only the trunks in one of them carry it.
pub(super) fn trunk_groups<'a>(lines: &[ConfigLine<'a>]) -> BTreeMap<u16, Vec<&'a str>> {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    for line in lines {
        let ["vlan", list] = line.words[..] else { continue };
        let groups = Vec::from_iter(line.settings(&["trunk", "group"]).flatten().copied());
        for vlan in line::vlans(list).into_iter().filter(|_| !groups.is_empty()).flatten() {
            all.entry(vlan).or_default().extend(&groups);
        }
    }
    all
}
