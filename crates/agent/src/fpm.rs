//! Zebra's forwarding-plane stream: its frames, and the next-hop objects that its routes refer to.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufReader, Read};
use std::net::{IpAddr, TcpListener};

use netlink_packet_core::{NlasIterator, parse_ip, parse_u32};

use crate::inputs::{Input, Inputs};
use crate::router::Hop;

const VERSION: u8 = 1;
const NETLINK: u8 = 1;
const HEADER_BYTES: usize = 4;

/// Serves one zebra at a time, for ever.
pub fn serve(listener: &TcpListener, inputs: &Inputs) {
    for stream in listener.incoming().flatten() {
        inputs.send(Input::ZebraConnected);
        let mut stream = BufReader::new(stream);
        let error = loop {
            // Zebra must never wait. It sends everything again when it has reconnected.
            match read_frame(&mut stream).map(|frame| inputs.offer(Input::Zebra(frame))) {
                Ok(true) => {}
                Ok(false) => break io::Error::other("the agent is too far behind"),
                Err(error) => break error,
            }
        };
        drop(stream);
        tracing::warn!(%error, "zebra's stream has ended, so the routes are no longer known");
        inputs.send(Input::ZebraGone);
    }
}

fn read_frame(stream: &mut impl Read) -> io::Result<Vec<u8>> {
    let mut header = [0; HEADER_BYTES];
    stream.read_exact(&mut header)?;
    let [version, kind, high, low] = header;
    let length = usize::from(u16::from_be_bytes([high, low])).checked_sub(HEADER_BYTES);
    let length = length.filter(|_| (version, kind) == (VERSION, NETLINK));
    let mut frame = vec![
        0;
        length.ok_or_else(|| io::Error::other(
            "it isn't FPM with netlink; use dplane_fpm_nl"
        ))?
    ];
    stream.read_exact(&mut frame).map(|()| frame)
}

#[derive(Default, PartialEq)]
struct NextHop {
    members: Vec<u32>,
    is_black_hole: bool,
    interface: u32,
    gateway: Option<IpAddr>,
    encapsulates: bool,
}

#[derive(Default)]
pub struct NextHops(BTreeMap<u32, NextHop>);

impl NextHops {
    /// Takes a message's payload. Returns the ids that now lead elsewhere.
    pub fn handle(&mut self, payload: &[u8], is_new: bool) -> anyhow::Result<BTreeSet<u32>> {
        /// The size of `struct nhmsg`, and of `struct nexthop_grp`.
        const STRUCT_BYTES: usize = 8;
        let (mut id, mut hop) = (0, NextHop::default());
        for attribute in NlasIterator::new(payload.get(STRUCT_BYTES..).unwrap_or_default()) {
            let attribute = attribute?;
            let value = attribute.value();
            match attribute.kind() {
                1 => id = parse_u32(value)?,
                2 => {
                    hop.members = value
                        .chunks_exact(STRUCT_BYTES)
                        .map(|it| parse_u32(&it[..4]))
                        .collect::<Result<_, _>>()?
                }
                4 => hop.is_black_hole = true,
                5 => hop.interface = parse_u32(value)?,
                6 => hop.gateway = Some(parse_ip(value)?),
                8 => hop.encapsulates = true,
                _ => {}
            }
        }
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

    /// `None` for a black hole. A group may come before its members, which are missing until then.
    pub fn resolve(&self, id: u32) -> Option<Vec<Hop>> {
        let ids = self.0.get(&id).map(|it| &it.members[..]).filter(|it| !it.is_empty());
        let hops = ids.unwrap_or(std::slice::from_ref(&id)).iter().filter_map(|id| self.0.get(id));
        hops.map(|&NextHop { interface, gateway, encapsulates, is_black_hole, .. }| {
            (!is_black_hole).then_some(Hop { interface, gateway, encapsulates, flags: 0 })
        })
        .collect()
    }
}
