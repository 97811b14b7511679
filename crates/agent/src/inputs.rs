//! The threads that read the router's sockets, and do nothing else.

use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::time::Instant;

use anyhow::Context;
use hopcheck_model::{Network, SwitchId};
use netlink_sys::protocols::{NETLINK_NETFILTER, NETLINK_ROUTE};

use crate::observer::Observations;
use crate::{fpm, netlink};

/// The kernel's multicast groups for links, addresses, rules and forwarding; and for routes and next hops.
const CONFIGURATION_GROUPS: [u32; 7] = [1, 5, 9, 8, 19, 24, 25];
const ROUTE_GROUPS: [u32; 3] = [7, 11, 32];
const NFTABLES_GROUP: u32 = 7;
/// Past this many, the kernel's socket fills and says so, and zebra is made to connect again.
const MOST_QUEUED: usize = 1 << 18;

pub enum Input {
    Begin(Arc<Network>, SwitchId, Observations),
    Kernel(Vec<u8>),
    /// An nftables transaction has ended.
    Ruleset,
    /// The kernel has dropped messages.
    Lost,
    /// Nothing is known to have happened.
    Compare,
    ZebraConnected,
    Zebra(Vec<u8>),
    ZebraGone,
}

/// An input, and when it was read.
pub type Timed = (Instant, Input);

#[derive(Clone)]
pub struct Inputs(mpsc::SyncSender<Timed>);

impl Inputs {
    pub fn listen(fpm: Option<SocketAddr>) -> anyhow::Result<(Inputs, Receiver<Timed>)> {
        let (sender, receiver) = mpsc::sync_channel(MOST_QUEUED);
        let inputs = Inputs(sender);
        let groups =
            [&CONFIGURATION_GROUPS[..], if fpm.is_none() { &ROUTE_GROUPS } else { &[] }].concat();
        for (protocol, groups) in
            [(NETLINK_ROUTE, groups), (NETLINK_NETFILTER, vec![NFTABLES_GROUP])]
        {
            let socket = netlink::subscribe(protocol, &groups)
                .context("can't follow the kernel; run with CAP_NET_ADMIN")?;
            let inputs = inputs.clone();
            std::thread::spawn(move || {
                loop {
                    match socket.recv_from_full() {
                        Ok((bytes, _)) if protocol == NETLINK_ROUTE => {
                            inputs.send(Input::Kernel(bytes))
                        }
                        Ok((bytes, _)) if netlink::ends_a_transaction(&bytes) => {
                            inputs.send(Input::Ruleset)
                        }
                        Ok(_) => {}
                        Err(_) => inputs.send(Input::Lost),
                    }
                }
            });
        }
        if let Some(address) = fpm {
            anyhow::ensure!(
                address.ip().is_loopback(),
                "FPM has no authentication, so listen on loopback"
            );
            let (listener, inputs) = (
                TcpListener::bind(address).with_context(|| format!("can't listen on {address}"))?,
                inputs.clone(),
            );
            std::thread::spawn(move || fpm::serve(&listener, &inputs));
        }
        Ok((inputs, receiver))
    }

    /// Waits for room.
    pub fn send(&self, input: Input) {
        // The observer lives as long as the process.
        drop(self.0.send((Instant::now(), input)));
    }

    /// Says whether there was room.
    pub fn offer(&self, input: Input) -> bool {
        self.0.try_send((Instant::now(), input)).is_ok()
    }
}
