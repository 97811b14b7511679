//! Sends one switch's progress reports as datagrams, for as long as its gateway hears them.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

use hopcheck_api::{BeaconKey, Datagram};
use tokio::sync::OwnedSemaphorePermit;

use super::Mark;

/// A report goes on the stream too this often. That is how the gateway learns of lost datagrams.
const STREAM_EVERY_US: u64 = 1_000_000;

pub(super) struct Beacon {
    socket: UdpSocket,
    _file: OwnedSemaphorePermit,
    key: BeaconKey,
    told: hopcheck_api::Beacon,
    streamed_us: i64,
}

impl Beacon {
    /// `None` if the gateway was reached by way of another port, such as a proxy's.
    pub fn light(
        told: hopcheck_api::Beacon,
        gateway: SocketAddr,
        file: OwnedSemaphorePermit,
    ) -> Option<Self> {
        (told.port == u32::from(gateway.port())).then_some(())?;
        let socket = match gateway {
            SocketAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)),
            SocketAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)),
        };
        let socket = socket.ok()?;
        socket.connect(gateway).and_then(|()| socket.set_nonblocking(true)).ok()?;
        Some(Self { socket, _file: file, key: BeaconKey::new(&told.key), told, streamed_us: 0 })
    }

    /// Takes news of the same beacon, and hands back that of another.
    pub fn update(&mut self, told: hopcheck_api::Beacon) -> Option<hopcheck_api::Beacon> {
        if told.key != self.told.key {
            return Some(told);
        }
        self.told = told;
        None
    }

    /// Sends the report if it can, and says whether that is enough.
    pub fn carry(&mut self, mark: &Mark) -> bool {
        if mark.sign_off || mark.lag_ms > 0 || *mark.switch != *self.told.switch {
            return false;
        }
        let datagram = Datagram::new(self.told.id, &mark.into(), &self.key);
        let is_enough = self.socket.send(&datagram.to_bytes()).is_ok()
            && self.told.is_heard
            && mark.time_us >= self.streamed_us
            && mark.time_us.abs_diff(self.streamed_us) < STREAM_EVERY_US;
        if !is_enough {
            self.streamed_us = mark.time_us;
        }
        is_enough
    }
}
