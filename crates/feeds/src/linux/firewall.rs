//! All that can stop a packet which has a route: nftables, iptables and IPsec's policies.

use anyhow::Context;
use hopcheck_model::Match;

use super::iptables::{self, Backend};
use super::{nft, xfrm};
use crate::device::Device;
use crate::files::Dumps;
use crate::missing::{LEGACY, PERHAPS_LEGACY};

/// Call it once the device has its interfaces, routes and `ip rule`s.
pub(super) fn read(device: &mut Device, dumps: &Dumps) -> anyhow::Result<()> {
    let mut objects = Vec::new();
    let has_nft_dump = dumps.each(&["nft.json"], |text| {
        objects = nft::objects(text)?;
        Ok(())
    })?;
    dumps.each(&["nftables-bytecode.txt"], |text| {
        nft::restore_conditions(&mut objects, text);
        Ok(())
    })?;
    let mut saved = iptables::Saved::default();
    for (index, (name, family)) in
        [("iptables.txt", "ip"), ("ip6tables.txt", "ip6")].into_iter().enumerate()
    {
        dumps.each(&[name], |text| {
            let stands_for = match iptables::backend_of(text) {
                Some(Backend::Legacy) => vec![LEGACY[index], PERHAPS_LEGACY[index]],
                Some(Backend::Either) => vec![PERHAPS_LEGACY[index]],
                Some(Backend::Nft) | None => Vec::new(),
            };
            dumps.used.borrow_mut().extend(stands_for.into_iter().map(String::from));
            saved.read(text, family, false)
        })?;
    }
    for (name, family) in [("iptables-legacy.txt", "ip"), ("ip6tables-legacy.txt", "ip6")] {
        dumps.each(&[name], |text| saved.read(text, family, true))?;
    }
    for command in saved.merge(&mut objects, has_nft_dump) {
        let why = "`iptables-save` says that it has rules which no dump shows";
        device.add_unmodelled(command, Match::ANY, None, why);
    }
    if has_nft_dump || !objects.is_empty() {
        nft::add_objects(device, &objects).context("nft.json, or a dump of iptables")?;
    }
    let mut policies = xfrm::Policies::default();
    dumps.each(&["xfrm.txt", "xfrm-default.txt"], |text| {
        policies.read(text, dumps.are_an_agents())
    })?;
    policies.doubt_discovery(device, &objects)?;
    policies.add_to(device);
    device.stateful_rules = nft::is_stateful(&objects).then(|| objects.into());
    Ok(())
}
