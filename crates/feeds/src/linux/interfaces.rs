//! Interfaces, from `ip -j -d addr`, its text, or the text of FRR's `show interface`.

use std::collections::BTreeMap;

use anyhow::Context;
use hopcheck_model::Name;
use serde::Deserialize;

use crate::device::{Address, Device, InterfaceKind, gateway};

/// An interface as iproute2's JSON has it.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default)]
pub struct IpLink {
    pub ifindex: u32,
    pub ifname: Name,
    pub flags: Vec<String>,
    /// The interface that carries it.
    pub link: Option<Name>,
    pub master: Option<Name>,
    pub linkinfo: LinkInfo,
    pub addr_info: Vec<AddrInfo>,
}

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default)]
pub struct LinkInfo {
    pub info_kind: String,
    pub info_data: InfoData,
}

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default)]
pub struct InfoData {
    /// Of a VRF.
    pub table: Option<u32>,
    /// Of a VXLAN device.
    #[serde(alias = "local6")]
    pub local: String,
}

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default)]
pub struct AddrInfo {
    pub local: String,
    pub prefixlen: u8,
}

/// A device's interfaces, by name.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Links(pub BTreeMap<Name, IpLink>);

impl Links {
    /// `ip link` and `ip addr` each leave out something that the other may have.
    pub(super) fn merge(&mut self, mut link: IpLink) {
        if let Some(known) = self.0.remove(&link.ifname) {
            link.addr_info.extend(known.addr_info);
            if link.linkinfo == LinkInfo::default() {
                link.linkinfo = known.linkinfo;
            }
        }
        self.0.insert(link.ifname.clone(), link);
    }

    /// The VRF that has this table, given by its number or, as Cumulus does, by the VRF's name.
    pub fn vrf_of_table(&self, table: &str) -> Option<Name> {
        let has_it = |link: &&IpLink| {
            link.ifname == table
                || link.linkinfo.info_data.table.is_some_and(|it| table.parse() == Ok(it))
        };
        self.0.values().filter(|link| link.is_vrf()).find(has_it).map(|link| link.ifname.clone())
    }

    pub fn describe(&self, device: &mut Device) -> anyhow::Result<()> {
        for link in self.0.values().filter(|link| !link.ifname.is_empty()) {
            let has = |flag: &str| link.flags.iter().any(|it| it == flag);
            let is_in_vrf =
                link.master.as_ref().and_then(|it| self.0.get(it)).is_some_and(IpLink::is_vrf);
            let kind = match link.linkinfo.info_kind.as_str() {
                "vrf" => InterfaceKind::Vrf,
                "vxlan" => InterfaceKind::Vxlan,
                "dummy" => InterfaceKind::Loopback,
                _ if has("LOOPBACK") => InterfaceKind::Loopback,
                _ if link.master.as_deref() == Some("mgmt") => InterfaceKind::Management,
                _ => InterfaceKind::Port,
            };
            device.tunnel_addresses.extend(
                gateway(&link.linkinfo.info_data.local).filter(|_| kind == InterfaceKind::Vxlan),
            );
            let interface = device.interface(&link.ifname);
            interface.kind = kind;
            interface.is_down = !has("UP") || !(has("LOWER_UP") || has("RUNNING"));
            interface.vrf = if link.is_vrf() {
                Some(link.ifname.clone())
            } else {
                link.master.clone().filter(|_| is_in_vrf)
            };
            interface.master = link.master.clone().filter(|_| !is_in_vrf);
            interface.parent.clone_from(&link.link);
            interface.addresses.clear();
            for address in link.addr_info.iter().filter(|it| !it.local.is_empty()) {
                let address = Address::parse(&format!("{}/{}", address.local, address.prefixlen))?;
                if !interface.addresses.contains(&address) {
                    interface.addresses.push(address);
                }
            }
        }
        Ok(())
    }

    /// One file may have both tools' text.
    pub(super) fn read_text(&mut self, text: &str) -> anyhow::Result<()> {
        let mut name = Name::default();
        for (line, number) in text.lines().zip(1..) {
            let words: Vec<&str> = line.split_whitespace().collect();
            let after = |word: &str| words.iter().skip_while(|it| **it != word).nth(1).copied();
            let flags =
                |list: &str| list.trim_matches(['<', '>']).split(',').map(str::to_owned).collect();
            let (mut vrf, mut parent) = (None, None);
            match words[..] {
                ["Interface", own, "is", ..] => name = own.into(),
                [index, own, list, ..] if index.ends_with(':') && list.starts_with('<') => {
                    let mut names = own.trim_end_matches(':').split('@').map(Name::new);
                    (name, parent) = (names.next().unwrap_or_default(), names.next());
                }
                _ => {}
            }
            let link = self
                .0
                .entry(name.clone())
                .or_insert_with(|| IpLink { ifname: name.clone(), ..IpLink::default() });
            match words[..] {
                ["flags:", list] => link.flags = flags(list),
                [index, _, list, ..] if index.ends_with(':') && list.starts_with('<') => {
                    (link.flags, link.link, link.master) =
                        (flags(list), parent, after("master").map(Name::new));
                }
                ["vrf:", own] if !matches!(own, "default" | "Default-IP-Routing-Table") => {
                    (link.master, vrf) =
                        (Some(own.into()).filter(|it| *it != name), Some(Name::new(own)));
                }
                ["vrf", "table", table] => {
                    link.linkinfo = LinkInfo::of("vrf", table.parse().ok(), "")
                }
                ["vxlan", "id", ..] => {
                    link.linkinfo = LinkInfo::of("vxlan", None, after("local").unwrap_or_default())
                }
                ["inet" | "inet6", address, ..] => {
                    let Address { ip, subnet } =
                        Address::parse(address).with_context(|| format!("line {number}"))?;
                    link.addr_info
                        .push(AddrInfo { local: ip.to_string(), prefixlen: subnet.length() });
                }
                _ => {}
            }
            if let Some(vrf) = vrf {
                let link = self
                    .0
                    .entry(vrf.clone())
                    .or_insert_with(|| IpLink { ifname: vrf, ..IpLink::default() });
                link.linkinfo.info_kind = "vrf".into();
            }
        }
        anyhow::ensure!(!name.is_empty(), "it lists no interface; run its command again");
        Ok(())
    }
}

impl IpLink {
    fn is_vrf(&self) -> bool {
        self.linkinfo.info_kind == "vrf"
    }
}

impl LinkInfo {
    pub fn of(kind: &str, table: Option<u32>, local: &str) -> LinkInfo {
        LinkInfo { info_kind: kind.into(), info_data: InfoData { table, local: local.into() } }
    }
}
