//! What one of the kernel's datagrams says.

use hopcheck_model::Prefix;
use netlink_packet_core::{NLM_F_EXCL, NLM_F_REPLACE, NetlinkBuffer};

use crate::netlink::{self, DELETE_ROUTE, NEW_NEXT_HOP, NEW_ROUTE};
use crate::router::Route;

const NEW_LINK: u16 = 16;
const NEW_RULE: u16 = 32;
const DELETE_RULE: u16 = 33;
const NEW_QDISC: u16 = 36;
const DELETE_QDISC: u16 = 37;
const NEW_TC_FILTER: u16 = 44;
const DELETE_TC_FILTER: u16 = 45;
const NEW_NETCONF: u16 = 80;
const UP_WITH_CARRIER: u32 = 1 | 1 << 16;

pub struct RouteEvent {
    pub dst: Prefix,
    pub route: Route,
    pub is_new: bool,
    /// No other route with its table and metric is left.
    pub is_alone: bool,
    /// None was there before it either.
    pub was_absent: bool,
}

impl RouteEvent {
    pub fn parse(message: &NetlinkBuffer<&[u8]>) -> anyhow::Result<Option<Self>> {
        let is_new = message.message_type() == NEW_ROUTE;
        let is_alone = message.flags() & (NLM_F_REPLACE | NLM_F_EXCL) != 0;
        let was_absent = is_new && message.flags() & NLM_F_EXCL != 0;
        let route = netlink::route(message)?;
        Ok(route.map(|(dst, it)| Self {
            dst,
            route: Route::new(&it),
            is_new,
            is_alone,
            was_absent,
        }))
    }
}

#[derive(Default)]
pub struct Events {
    pub routes: Vec<RouteEvent>,
    /// Interfaces, by index, and whether they are up.
    pub links: Vec<(u32, bool)>,
    /// The `ip rule`s, forwarding switches, qdiscs and `tc` filters that were set or deleted, each by bytes that name it.
    pub settings: Vec<Vec<u8>>,
    /// Something other than routes has changed, which only a new reading can tell in full.
    pub reconfigures: bool,
}

impl Events {
    pub fn parse(datagram: &[u8]) -> anyhow::Result<Self> {
        let mut events = Self::default();
        for message in netlink::split(datagram) {
            let payload = message.payload();
            let word = |at: usize| Some(u32::from_ne_bytes(*payload.get(at..)?.first_chunk()?));
            match message.message_type() {
                NEW_ROUTE | DELETE_ROUTE => {
                    events.routes.extend(RouteEvent::parse(&message)?);
                    continue;
                }
                // The kernel follows it with a message for each route that it alters.
                NEW_NEXT_HOP => continue,
                // A bridge tells of its ports in a family of its own.
                NEW_LINK if payload.first() == Some(&0) => {
                    let is_up = word(8).map(|flags| flags & UP_WITH_CARRIER == UP_WITH_CARRIER);
                    events.links.extend(word(4).zip(is_up));
                }
                NEW_RULE | DELETE_RULE => events.settings.push(payload.to_vec()),
                // The family, the interface, and the name of the one setting that follows.
                NEW_NETCONF if payload.len() == 20 => events.settings.push(payload[..16].to_vec()),
                // The family, the interface, the handle and the parent.
                NEW_QDISC | DELETE_QDISC | NEW_TC_FILTER | DELETE_TC_FILTER => {
                    events.settings.extend(payload.get(..16).map(<[u8]>::to_vec))
                }
                _ => {}
            }
            events.reconfigures = true;
        }
        Ok(events)
    }
}
