//! Netlink's messages about routes, from the kernel or from zebra.

use std::io;

use anyhow::Context;
use hopcheck_model::{Family, Prefix};
use netlink_packet_core::{
    NLM_F_ACK, NLM_F_DUMP, NLM_F_REQUEST, NetlinkBuffer, NetlinkMessage, NetlinkPayload,
    NlasIterator,
};
use netlink_packet_route::route::{RouteAddress, RouteAttribute, RouteFlags, RouteMessage};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage};
use netlink_sys::Socket;
use netlink_sys::protocols::{NETLINK_NETFILTER, NETLINK_ROUTE, NETLINK_XFRM};
use nix::libc;

pub const NEW_ROUTE: u16 = 24;
pub const DELETE_ROUTE: u16 = 25;
pub const NEW_NEXT_HOP: u16 = 104;
pub const DELETE_NEXT_HOP: u16 = 105;
const NOTHING: u16 = 1;
const GET_LINK: u16 = 18;
const GET_ROUTE: u16 = 26;
const GET_NEIGHBOUR: u16 = 30;
const GET_POLICY: u16 = 0x15;
/// `NFNL_MSG_HOOK_GET`.
const GET_HOOK: u16 = 12 << 8;
const DONE: u16 = 3;
const ERROR: u16 = 2;
/// nftables's `NFT_MSG_NEWGEN`.
const NEW_GENERATION: u16 = 10 << 8 | 15;
/// IPsec's messages that a policy was added, deleted, updated, has expired or was flushed, and of the default.
const POLICY_CHANGES: [u16; 7] = [0x13, 0x14, 0x19, 0x1b, 0x1d, 0x27, 0x28];
/// The kernel makes none larger for a dump, unless one message needs it.
const DATAGRAM_BYTES: usize = 32 << 10;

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

/// The kernel's answer to a request for a list, not yet parsed.
pub struct Dump {
    datagrams: Vec<Vec<u8>>,
}

impl Dump {
    pub fn of_routes(family: Family) -> anyhow::Result<Dump> {
        Self::of_routes_cut_at(family, DATAGRAM_BYTES)
    }

    /// Its first datagram has no more than so many bytes.
    pub fn of_routes_cut_at(family: Family, first_bytes: usize) -> anyhow::Result<Dump> {
        let mut header = [0; 12];
        header[0] = if family == Family::V4 { libc::AF_INET } else { libc::AF_INET6 } as u8;
        crate::retry::thrice(|| Self::ask_once(NETLINK_ROUTE, GET_ROUTE, &header, first_bytes))
            .context("the kernel couldn't list its routes")
    }

    /// With a family of 0, those of IPv4 and IPv6.
    pub fn of_neighbours(family: u8) -> anyhow::Result<Dump> {
        let mut header = [0; 12];
        header[0] = family;
        Self::ask(NETLINK_ROUTE, GET_NEIGHBOUR, &header)
            .context("the kernel couldn't list its neighbours")
    }

    pub fn of_policies() -> anyhow::Result<Dump> {
        Self::ask(NETLINK_XFRM, GET_POLICY, &[])
            .context("the kernel couldn't list its IPsec policies")
    }

    /// The functions on one of netfilter's hooks. A kernel that can't list them says `EINVAL`.
    pub fn of_hook(family: u8, hook: u32) -> anyhow::Result<Dump> {
        const NUMBER: u16 = 1;
        let attribute = [8, NUMBER].map(u16::to_ne_bytes).concat();
        let payload = [&[family, 0, 0, 0], &attribute[..], &hook.to_be_bytes()].concat();
        Self::ask_once(NETLINK_NETFILTER, GET_HOOK, &payload, DATAGRAM_BYTES)
    }

    fn ask(protocol: isize, kind: u16, payload: &[u8]) -> anyhow::Result<Dump> {
        crate::retry::thrice(|| Self::ask_once(protocol, kind, payload, DATAGRAM_BYTES))
    }

    fn ask_once(
        protocol: isize,
        kind: u16,
        payload: &[u8],
        first_bytes: usize,
    ) -> anyhow::Result<Dump> {
        let socket = subscribe(protocol, &[])?;
        // The kernel makes its datagrams as large as the largest buffer that it has been given.
        socket.send(&request(NOTHING, NLM_F_ACK, 0, &[]), 0)?;
        socket.recv(&mut Vec::with_capacity(first_bytes), 0)?;
        socket.send(&request(kind, NLM_F_DUMP, 0, payload), 0)?;
        if first_bytes < DATAGRAM_BYTES {
            socket.recv(&mut Vec::with_capacity(DATAGRAM_BYTES), libc::MSG_PEEK)?;
        }
        Self::read(|| Ok(socket.recv_from_full()?.0))
    }

    fn read(mut receive: impl FnMut() -> io::Result<Vec<u8>>) -> anyhow::Result<Dump> {
        let mut datagrams = Vec::new();
        loop {
            let datagram = receive()?;
            let end = split(&datagram).find(|it| matches!(it.message_type(), DONE | ERROR));
            // A dump that fails half-way ends as usual, with the error in its last message.
            let code =
                end.map(|it| it.payload().first_chunk().map_or(0, |it| i32::from_ne_bytes(*it)));
            datagrams.push(datagram);
            match code {
                Some(0..) => return Ok(Dump { datagrams }),
                Some(code) => {
                    return Err(io::Error::from_raw_os_error(code.saturating_neg()).into());
                }
                None => {}
            }
        }
    }

    pub fn messages(&self) -> impl Iterator<Item = NetlinkBuffer<&[u8]>> {
        self.by_datagram().flatten()
    }

    pub fn by_datagram(&self) -> impl Iterator<Item = impl Iterator<Item = NetlinkBuffer<&[u8]>>> {
        self.datagrams.iter().map(|it| split(it).filter(|it| it.message_type() != DONE))
    }

    /// Whether the kernel made the list in one pass.
    pub fn is_in_one_piece(&self) -> bool {
        self.datagrams.iter().map(Vec::len).sum::<usize>() < DATAGRAM_BYTES / 2
    }
}

/// The index of each interface that has XDP programs, with what the kernel says of them.
pub fn xdp_programs() -> anyhow::Result<Vec<(u32, Vec<u8>)>> {
    const HEADER_BYTES: usize = 16;
    const XDP: u16 = 43;
    /// An interface with none has only the attribute that says so.
    const EMPTY_BYTES: usize = 8;
    let programs = |message: NetlinkBuffer<&[u8]>| {
        let (header, attributes) = message.payload().split_at_checked(HEADER_BYTES)?;
        let xdp =
            NlasIterator::new(attributes).map_while(Result::ok).find(|it| it.kind() == XDP)?;
        let index = u32::from_ne_bytes(*header[4..].first_chunk()?);
        (xdp.value().len() > EMPTY_BYTES).then(|| (index, xdp.value().to_vec()))
    };
    Ok(Dump::ask(NETLINK_ROUTE, GET_LINK, &[0; HEADER_BYTES])?
        .messages()
        .filter_map(programs)
        .collect())
}

fn request(kind: u16, flags: u16, number: u32, payload: &[u8]) -> Vec<u8> {
    const HEADER_BYTES: usize = 16;
    let mut bytes = [&[0; HEADER_BYTES], payload].concat();
    let length = bytes.len() as u32;
    let mut header = NetlinkBuffer::new(&mut bytes);
    header.set_length(length);
    header.set_message_type(kind);
    header.set_flags(NLM_F_REQUEST | flags);
    header.set_sequence_number(number);
    bytes
}

/// Asks for a [receipt], which comes after all that the kernel has announced on this socket so far.
pub fn ask_for_receipt(socket: &Socket, protocol: isize, number: u32) -> io::Result<usize> {
    // To find that there is no such link, the kernel waits for any command that is half done.
    let no_link = [&[0; 4][..], &i32::MAX.to_ne_bytes(), &[0; 8]].concat();
    let (kind, payload) =
        if protocol == NETLINK_ROUTE { (GET_LINK, &no_link[..]) } else { (NOTHING, &[][..]) };
    socket.send(&request(kind, NLM_F_ACK, number, payload), 0)
}

/// Its number, if the datagram is one.
pub fn receipt(datagram: &[u8]) -> Option<u32> {
    split(datagram).next().filter(|it| it.message_type() == ERROR).map(|it| it.sequence_number())
}

/// Throws away all that waits on the socket.
pub fn discard_backlog(socket: &Socket) {
    let next = || socket.recv(&mut &mut [0; 16][..], libc::MSG_DONTWAIT);
    while !next().is_err_and(|it| it.raw_os_error() != Some(libc::ENOBUFS)) {}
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
            Dump::read(|| Ok([&header[..], &code.to_ne_bytes()].concat()))
        };
        assert!(done(0).is_ok_and(|dump| dump.messages().count() == 0));
        assert!(format!("{:#}", done(-12).err().unwrap()).contains("os error 12"));
    }
}
