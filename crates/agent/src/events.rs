//! What the kernel's messages say.

use hopcheck_model::Prefix;
use netlink_packet_core::{
    NLM_F_APPEND, NLM_F_CREATE, NLM_F_EXCL, NLM_F_REPLACE, NetlinkBuffer, NlasIterator,
};

use crate::netlink::{self, DELETE_NEXT_HOP, DELETE_ROUTE, NEW_NEXT_HOP, NEW_ROUTE};
use crate::next_hops::NextHopObject;
use crate::route::{KernelRoute, NextHopUse};

const NEW_LINK: u16 = 16;
const DELETE_LINK: u16 = 17;
const NEW_ADDRESS: u16 = 20;
const DELETE_ADDRESS: u16 = 21;
const NEW_QDISC: u16 = 36;
const DELETE_QDISC: u16 = 37;
const NEW_TC_FILTER: u16 = 44;
const DELETE_TC_FILTER: u16 = 45;
const NEW_NETCONF: u16 = 80;
const DELETE_NETCONF: u16 = 81;
const IPV4: u8 = 2;
const LINK_SCOPE: u8 = 253;
const UP: u32 = 1;
/// `IFF_RUNNING`. Without it `ip` says `NO-CARRIER`.
const CARRIER: u32 = 1 << 6;
const LOWER_UP: u32 = 1 << 16;
const LINK_HEADER_BYTES: usize = 16;
/// `IFLA_OPERSTATE`, and two of its values.
const STATE: u16 = 16;
const TESTING: u8 = 4;
const DORMANT: u8 = 5;

#[derive(Clone)]
pub enum KernelEvent {
    Route(RouteEvent),
    /// The routes that use it change, or go, with no message.
    NextHopDeleted([NextHopUse; 2]),
    Reconfigured(Reconfiguration),
}

#[derive(Clone)]
pub struct RouteEvent {
    pub dst: Prefix,
    pub route: KernelRoute,
    pub how: How,
}

/// What was done among the routes with one [key](Route::key).
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum How {
    /// There were none.
    First,
    Before,
    After,
    Replaced,
    /// Only its flags have changed.
    Updated,
    Deleted,
}

/// Something other than a route has changed, and only a reading can tell how.
#[derive(Clone, Default)]
pub struct Reconfiguration {
    /// The index of the one that it is about. One command may bring several messages about it.
    pub interface: Option<u32>,
    pub link: Option<LinkState>,
    /// Names the address, forwarding switch, qdisc or `tc` filter that was set or deleted.
    pub setting: Option<Vec<u8>>,
    /// IPv6 tells of an address again when it has been checked or renewed.
    pub may_repeat: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum LinkState {
    Shut,
    NoCarrier,
    Up,
}

impl RouteEvent {
    pub fn parse(message: &NetlinkBuffer<&[u8]>) -> anyhow::Result<Option<Self>> {
        let has = |flag| message.flags() & flag != 0;
        let how = match message.message_type() {
            DELETE_ROUTE => How::Deleted,
            _ if has(NLM_F_EXCL) => How::First,
            _ if has(NLM_F_REPLACE) => How::Replaced,
            _ if has(NLM_F_APPEND) => How::After,
            _ if has(NLM_F_CREATE) => How::Before,
            _ => How::Updated,
        };
        Ok(netlink::route(message)?.map(|(dst, it)| Self {
            dst,
            route: KernelRoute::new(&it),
            how,
        }))
    }

    /// Whether the kernel may have done it by itself, because of what happened to this interface.
    pub fn may_follow_from(&self, interface: Option<u32>) -> bool {
        (self.how == How::Deleted || self.route.is_the_kernels())
            && self.route.hops.iter().any(|it| Some(it.interface) == interface)
    }

    /// Every link that comes up gets such routes, and the model has none of them.
    pub fn is_link_local(&self) -> bool {
        self.route.is_the_kernels() && !hopcheck_feeds::is_forwarded(self.dst)
    }
}

/// Such a link isn't running, but the kernel routes by it if it has a carrier.
fn is_dormant(link: &[u8]) -> bool {
    let all = NlasIterator::new(link.get(LINK_HEADER_BYTES..).unwrap_or_default());
    all.map_while(Result::ok)
        .any(|it| it.kind() == STATE && matches!(it.value(), [TESTING | DORMANT]))
}

impl KernelEvent {
    pub fn parse(message: &NetlinkBuffer<&[u8]>) -> anyhow::Result<Option<Self>> {
        let payload = message.payload();
        let word = |at: usize| Some(u32::from_ne_bytes(*payload.get(at..)?.first_chunk()?));
        let part = |range| payload.get(range).map(<[u8]>::to_vec);
        let (interface, link, setting) = match message.message_type() {
            NEW_ROUTE | DELETE_ROUTE => return Ok(RouteEvent::parse(message)?.map(Self::Route)),
            // The kernel follows it with a message for each route that it alters, or those are unmodelled.
            NEW_NEXT_HOP => return Ok(None),
            DELETE_NEXT_HOP => {
                let (id, NextHopObject { hop, .. }) = NextHopObject::parse(payload)?;
                let uses = [NextHopUse::Id(id), NextHopUse::Target(hop.target())];
                return Ok(Some(Self::NextHopDeleted(uses)));
            }
            // A bridge tells of its ports in a family of its own.
            NEW_LINK if payload.first() == Some(&0) => {
                let link = word(8).map(|flags| match (flags & UP, flags & CARRIER) {
                    (0, _) => LinkState::Shut,
                    (_, 0) if flags & LOWER_UP == 0 || !is_dormant(payload) => LinkState::NoCarrier,
                    _ => LinkState::Up,
                });
                (word(4), link, None)
            }
            // The interface, and the address.
            NEW_ADDRESS | DELETE_ADDRESS if payload.first() == Some(&IPV4) => {
                (word(4), None, part(4..16))
            }
            NEW_ADDRESS | DELETE_ADDRESS if payload.get(3) != Some(&LINK_SCOPE) => {
                (word(4), None, part(4..28))
            }
            NEW_LINK | DELETE_LINK | NEW_ADDRESS | DELETE_ADDRESS => (word(4), None, None),
            // The family, the interface, and the name of the one setting that follows.
            NEW_NETCONF if payload.len() == 20 => (word(8), None, part(0..16)),
            NEW_NETCONF | DELETE_NETCONF => (word(8), None, None),
            // The family, the interface, the handle and the parent.
            NEW_QDISC | DELETE_QDISC | NEW_TC_FILTER | DELETE_TC_FILTER => {
                (word(4), None, part(0..16))
            }
            _ => (None, None, None),
        };
        let may_repeat = message.message_type() == NEW_ADDRESS && payload.first() != Some(&IPV4);
        Ok(Some(Self::Reconfigured(Reconfiguration { interface, link, setting, may_repeat })))
    }
}
