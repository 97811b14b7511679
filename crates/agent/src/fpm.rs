//! Zebra's forwarding-plane stream: its frames, and the next-hop objects that its routes refer to.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufReader, Read};
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream};

use anyhow::{Context, ensure};
use netlink_packet_core::{NlasIterator, parse_ip, parse_u32};
use nix::unistd::{User, geteuid};

use crate::inputs::{Input, Inputs};
use crate::router::Hop;
use crate::socket_owner;

const VERSION: u8 = 1;
const NETLINK: u8 = 1;
const HEADER_BYTES: usize = 4;

pub struct Settings {
    /// Zebra connects here.
    pub address: SocketAddr,
    /// The name or number of the user that zebra runs as. With `None`, it is `frr`.
    pub user: Option<String>,
}

pub struct Server {
    listener: TcpListener,
    /// FPM has no authentication, so the kernel is asked who has connected.
    users: Vec<u32>,
}

impl Server {
    pub fn bind(Settings { address, user }: &Settings) -> anyhow::Result<Server> {
        ensure!(address.ip().is_loopback(), "FPM has no authentication, so listen on loopback");
        let name = user.as_deref().unwrap_or("frr");
        let zebra = name.parse().ok().or_else(|| Some(User::from_name(name).ok()??.uid.as_raw()));
        ensure!(
            zebra.is_some() || user.is_none(),
            "there is no user {name:?}; give zebra's, or its number"
        );
        let users = [0, geteuid().as_raw()].into_iter().chain(zebra).collect();
        let listener =
            TcpListener::bind(address).with_context(|| format!("can't listen on {address}"))?;
        Ok(Server { listener, users })
    }

    /// Serves one zebra at a time, for ever.
    pub fn serve(&self, inputs: &Inputs) {
        let mut last_refused = None;
        for stream in self.listener.incoming().flatten() {
            let user = socket_owner::of_far_end(&stream);
            if user.is_some_and(|it| self.users.contains(&it)) {
                relay(stream, inputs);
            } else if last_refused.replace(user) != Some(user) {
                tracing::warn!(
                    user,
                    "refused routes from a user who isn't zebra's; see --fpm-user"
                );
            }
        }
    }
}

fn relay(stream: TcpStream, inputs: &Inputs) {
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
