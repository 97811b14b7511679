//! Next-hop objects, to which zebra's routes refer.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_feeds::linux::IpNextHop;
use netlink_packet_core::{NlasIterator, parse_ip, parse_u32};

use crate::route::KernelHop;

pub const UNSENT: &str = "zebra hasn't sent its next hop";

#[derive(Default, PartialEq)]
pub struct NextHopObject {
    /// If it is a group.
    members: Vec<u32>,
    pub hop: KernelHop,
}

impl NextHopObject {
    /// Takes a message's payload. Also returns the id.
    pub fn parse(payload: &[u8]) -> anyhow::Result<(u32, NextHopObject)> {
        /// The size of `struct nhmsg`, and of `struct nexthop_grp`.
        const STRUCT_BYTES: usize = 8;
        let (mut id, mut members, mut hop) = (0, Vec::new(), KernelHop::default());
        for attribute in NlasIterator::new(payload.get(STRUCT_BYTES..).unwrap_or_default()) {
            let attribute = attribute?;
            let value = attribute.value();
            match attribute.kind() {
                1 => id = parse_u32(value)?,
                2 => {
                    let ids = value.chunks_exact(STRUCT_BYTES).map(|it| parse_u32(&it[..4]));
                    members = ids.collect::<Result<_, _>>()?
                }
                4 => hop.is_black_hole = true,
                5 => hop.interface = parse_u32(value)?,
                6 => hop.gateway = Some(parse_ip(value)?),
                8 => hop.oddity = Some(IpNextHop::ENCAPSULATES),
                _ => {}
            }
        }
        Ok((id, NextHopObject { members, hop }))
    }
}

#[derive(Default)]
pub struct NextHops(BTreeMap<u32, NextHopObject>);

impl NextHops {
    /// Takes a message's payload. Returns the ids that now lead elsewhere.
    pub fn handle(&mut self, payload: &[u8], is_new: bool) -> anyhow::Result<BTreeSet<u32>> {
        let (id, hop) = NextHopObject::parse(payload)?;
        // Zebra deletes only what no route uses, and does so before it replaces those routes.
        if !is_new {
            self.0.remove(&id);
            return Ok(BTreeSet::new());
        }
        if self.0.get(&id) == Some(&hop) {
            return Ok(BTreeSet::new());
        }
        self.0.insert(id, hop);
        let groups = self.0.iter().filter(|(_, it)| it.members.contains(&id));
        Ok(groups.map(|(&group, _)| group).chain([id]).collect())
    }

    /// A group may come before its members, and with some settings zebra sends no objects at all.
    pub fn resolve(&self, id: u32) -> Vec<KernelHop> {
        let unsent = KernelHop { oddity: Some(UNSENT), ..KernelHop::default() };
        let ids = self.0.get(&id).map(|it| &it.members[..]).filter(|it| !it.is_empty());
        let hop = |id| self.0.get(id).map_or(&unsent, |it| &it.hop).clone();
        ids.unwrap_or(std::slice::from_ref(&id)).iter().map(hop).collect()
    }
}
