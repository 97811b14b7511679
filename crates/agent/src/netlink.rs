//! Netlink's messages about routes, from the kernel or from zebra.

use std::io;

use anyhow::Context;
use hopcheck_model::{Family, Prefix};
use netlink_packet_core::{
    NLM_F_DUMP, NLM_F_DUMP_INTR, NLM_F_REQUEST, NetlinkBuffer, NetlinkMessage, NetlinkPayload,
};
use netlink_packet_route::route::{RouteAddress, RouteAttribute, RouteFlags, RouteMessage};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage};
use netlink_sys::Socket;
use netlink_sys::protocols::{NETLINK_ROUTE, NETLINK_XFRM};

pub const NEW_ROUTE: u16 = 24;
pub const DELETE_ROUTE: u16 = 25;
pub const NEW_NEXT_HOP: u16 = 104;
pub const DELETE_NEXT_HOP: u16 = 105;
const DONE: u16 = 3;
const ERROR: u16 = 2;
/// nftables's `NFT_MSG_NEWGEN`.
const NEW_GENERATION: u16 = 10 << 8 | 15;
/// IPsec's messages that a policy was added, deleted, updated, has expired or was flushed, and of the default.
const POLICY_CHANGES: [u16; 7] = [0x13, 0x14, 0x19, 0x1b, 0x1d, 0x27, 0x28];
const MOST_DUMPS: usize = 3;

/// The messages in a datagram, or in one of zebra's frames.
pub fn split(mut bytes: &[u8]) -> impl Iterator<Item = NetlinkBuffer<&[u8]>> {
    std::iter::from_fn(move || {
        let length = NetlinkBuffer::new_checked(bytes).ok()?.length() as usize;
        let message = NetlinkBuffer::new_checked(&bytes[..length]).ok();
        bytes = bytes.get(length.next_multiple_of(4)..).unwrap_or_default();
        message
    })
}

pub fn ends_a_transaction(datagram: &[u8]) -> bool {
    split(datagram).any(|message| message.message_type() == NEW_GENERATION)
}

pub fn changes_a_policy(datagram: &[u8]) -> bool {
    split(datagram).any(|message| POLICY_CHANGES.contains(&message.message_type()))
}

/// A route, with its destination. `None` for other families, and for the kernel's cache.
pub fn route(message: &NetlinkBuffer<&[u8]>) -> anyhow::Result<Option<(Prefix, RouteMessage)>> {
    let parsed = NetlinkMessage::deserialize(message.clone().into_inner())
        .context("a route can't be read")?;
    let NetlinkPayload::InnerMessage(
        RouteNetlinkMessage::NewRoute(route) | RouteNetlinkMessage::DelRoute(route),
    ) = parsed.payload
    else {
        return Ok(None);
    };
    let family = match route.header.address_family {
        _ if route.header.flags.contains(RouteFlags::Cloned) => return Ok(None),
        AddressFamily::Inet => Family::V4,
        AddressFamily::Inet6 => Family::V6,
        _ => return Ok(None),
    };
    let dst = route
        .attributes
        .iter()
        .find_map(|it| if let RouteAttribute::Destination(dst) = it { ip(dst) } else { None });
    let length = route.header.destination_prefix_length;
    anyhow::ensure!(length <= family.width(), "a route has the length {length}");
    Ok(Some((Prefix::new(family, dst.map_or(0, |it| Family::split(it).1), length), route)))
}

pub fn ip(address: &RouteAddress) -> Option<std::net::IpAddr> {
    match *address {
        RouteAddress::Inet(address) => Some(address.into()),
        RouteAddress::Inet6(address) => Some(address.into()),
        _ => None,
    }
}

/// All routes of all tables, and whether the kernel says that none changed meanwhile.
pub fn dump_routes() -> anyhow::Result<Dump> {
    (1..MOST_DUMPS).fold(try_to_dump(), |dump, _| dump.or_else(|_| try_to_dump()))
}

type Dump = (Vec<(Prefix, RouteMessage)>, bool);

fn try_to_dump() -> anyhow::Result<Dump> {
    let socket = subscribe(NETLINK_ROUTE, &[])?;
    let mut request = NetlinkMessage::from(RouteNetlinkMessage::GetRoute(RouteMessage::default()));
    request.header.flags = NLM_F_REQUEST | NLM_F_DUMP;
    request.finalize();
    let mut bytes = vec![0; request.buffer_len()];
    request.serialize(&mut bytes);
    socket.send(&bytes, 0)?;
    read_dump(|| Ok(socket.recv_from_full()?.0))
}

fn read_dump(mut receive: impl FnMut() -> io::Result<Vec<u8>>) -> anyhow::Result<Dump> {
    let (mut routes, mut is_whole) = (Vec::new(), true);
    loop {
        for message in split(&receive()?) {
            is_whole &= message.flags() & NLM_F_DUMP_INTR == 0;
            // A dump that fails half-way ends as usual, with the error in its last message.
            let code = message.payload().first_chunk().map_or(0, |it| i32::from_ne_bytes(*it));
            match message.message_type() {
                DONE if code >= 0 => return Ok((routes, is_whole)),
                DONE | ERROR => {
                    let error = io::Error::from_raw_os_error(code.saturating_neg());
                    return Err(error).context("the kernel couldn't list its routes");
                }
                _ => routes.extend(route(&message)?),
            }
        }
    }
}

/// A kernel that is built without IPsec has no such sockets.
pub fn has_ipsec() -> bool {
    const NO_SUCH_PROTOCOL: i32 = nix::errno::Errno::EPROTONOSUPPORT as i32;
    Socket::new(NETLINK_XFRM).err().is_none_or(|it| it.raw_os_error() != Some(NO_SUCH_PROTOCOL))
}

pub fn subscribe(protocol: isize, groups: &[u32]) -> io::Result<Socket> {
    let mut socket = Socket::new(protocol)?;
    socket.bind_auto()?;
    socket.set_rx_buf_sz(16i32 << 20)?;
    groups.iter().try_for_each(|&group| socket.add_membership(group)).map(|()| socket)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dump_that_ends_in_an_error_is_no_table() {
        let done = |code: i32| {
            let header = [&20u32.to_ne_bytes()[..], &DONE.to_ne_bytes(), &[0; 10]].concat();
            read_dump(|| Ok([&header[..], &code.to_ne_bytes()].concat()))
        };
        assert!(done(0).is_ok_and(|(routes, is_whole)| routes.is_empty() && is_whole));
        assert!(format!("{:#}", done(-12).unwrap_err()).contains("os error 12"));
    }
}
