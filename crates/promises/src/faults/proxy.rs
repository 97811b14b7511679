//! A relay in front of each node, which can hold up what one node sends to another.
//!
//! Bytes that are held up arrive when the cut heals, as they do over TCP, unless the connection is
//! reset then. So a cut also makes old messages turn up late. Datagrams are held up alike, and some
//! are lost or overtaken.

use hopcheck_api::bare::PREFACE;
use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::sync::watch;
use tokio::task::JoinSet;

/// Stands for everything that isn't a node.
pub const CLIENTS: &str = "clients";

/// From whom to whom.
pub type Direction = (String, String);

#[derive(Default)]
struct Weather {
    cut: BTreeSet<Direction>,
    /// Counts the times that a cut has ended by resetting its connections.
    resets: u64,
    /// A direction that is cut after so many bytes.
    limit: Option<(Direction, usize)>,
    /// How many have come for it.
    metered: AtomicUsize,
}

impl Weather {
    /// Counts bytes that have come, and says whether they are past the limit.
    fn meter(&self, direction: &Direction, bytes: usize) -> bool {
        let limit = self.limit.as_ref().filter(|it| it.0 == *direction);
        limit.is_some_and(|it| self.metered.fetch_add(bytes, Relaxed) + bytes > it.1)
    }
}

#[derive(Default)]
struct Counts {
    bare_connections: AtomicUsize,
    datagrams: AtomicUsize,
}

/// Dropping it closes every connection.
pub struct Proxy {
    weather: watch::Sender<Weather>,
    names: Arc<[String]>,
    listeners: JoinSet<()>,
    counts: Arc<Counts>,
}

impl Proxy {
    pub fn new(names: Vec<String>) -> Proxy {
        let (weather, listeners, counts) = Default::default();
        Proxy { weather, names: names.into(), listeners, counts }
    }

    /// Passes on what comes to `address`, to the node that listens at `behind`.
    pub async fn front(&mut self, node: &str, address: &str, behind: &str) -> io::Result<()> {
        let listener = TcpListener::bind(address).await?;
        let (names, counts) = (self.names.clone(), self.counts.clone());
        let door = Door { node: node.into(), behind: behind.into(), names, counts };
        let weather = self.weather.subscribe();
        self.listeners.spawn(async move {
            let mut connections = JoinSet::new();
            loop {
                if let Ok((socket, _)) = listener.accept().await {
                    connections.spawn(door.clone().relay(socket, weather.clone()));
                }
                while connections.try_join_next().is_some() {}
            }
        });
        Ok(())
    }

    /// The same for clients' datagrams.
    pub async fn front_datagrams(
        &mut self,
        node: &str,
        address: &str,
        behind: &str,
    ) -> io::Result<()> {
        let (socket, behind) = (UdpSocket::bind(address).await?, behind.to_owned());
        let (direction, counts) = ((CLIENTS.into(), node.into()), self.counts.clone());
        let mut weather = self.weather.subscribe();
        self.listeners.spawn(async move {
            let (mut buffer, mut old) = ([0; 256], Vec::new());
            loop {
                let Ok(length) = socket.recv(&mut buffer).await else { continue };
                _ = weather.wait_for(|weather| !weather.cut.contains(&direction)).await;
                match counts.datagrams.fetch_add(1, Relaxed) % 23 {
                    0 => {
                        let late = std::mem::replace(&mut old, buffer[..length].to_vec());
                        _ = socket.send_to(&late, &behind).await;
                    }
                    1 => {}
                    _ => _ = socket.send_to(&buffer[..length], &behind).await,
                }
            }
        });
        Ok(())
    }

    pub fn counts(&self) -> [(&'static str, usize); 2] {
        [
            ("connections without HTTP/2", self.counts.bare_connections.load(Relaxed)),
            ("datagrams", self.counts.datagrams.load(Relaxed)),
        ]
    }

    pub fn cut(&self, directions: impl IntoIterator<Item = Direction>) {
        self.weather.send_modify(|weather| weather.cut.extend(directions));
    }

    pub fn cut_after(&self, direction: Direction, bytes: usize) {
        self.weather.send_modify(|weather| {
            (weather.limit, weather.metered) = (Some((direction, bytes)), 0.into());
        });
    }

    /// How many bytes have come for the direction of the last `cut_after`.
    pub fn metered(&self) -> usize {
        self.weather.borrow().metered.load(Relaxed)
    }

    pub fn heal(&self, reset: bool) {
        self.weather.send_modify(|weather| {
            weather.cut.clear();
            weather.limit = None;
            weather.resets += u64::from(reset);
        });
    }
}

#[derive(Clone)]
struct Door {
    node: String,
    behind: String,
    names: Arc<[String]>,
    counts: Arc<Counts>,
}

impl Door {
    async fn relay(self, outer: TcpStream, weather: watch::Receiver<Weather>) -> io::Result<()> {
        let caller = self.caller(&outer).await?;
        let inner = TcpStream::connect(&self.behind).await?;
        outer.set_nodelay(true)?;
        inner.set_nodelay(true)?;
        let ((from_caller, to_caller), (from_node, to_node)) =
            (outer.into_split(), inner.into_split());
        let inward =
            pump(from_caller, to_node, (caller.clone(), self.node.clone()), weather.clone());
        let outward = pump(from_node, to_caller, (self.node, caller), weather);
        tokio::try_join!(inward, outward).map(drop)
    }

    /// Every caller has the same address, but without TLS a node's first message has its name.
    async fn caller(&self, socket: &TcpStream) -> io::Result<String> {
        let mut start = [0; 128];
        let length = socket.peek(&mut start).await?;
        self.counts.bare_connections.fetch_add(start.starts_with(PREFACE).into(), Relaxed);
        let start = String::from_utf8_lossy(&start[..length]);
        let mut others = self.names.iter().filter(|name| **name != self.node);
        Ok(others.find(|name| start.contains(*name)).map_or(CLIENTS, String::as_str).into())
    }
}

async fn pump(
    mut reader: OwnedReadHalf,
    mut writer: OwnedWriteHalf,
    direction: Direction,
    mut weather: watch::Receiver<Weather>,
) -> io::Result<()> {
    let mut buffer = vec![0; 32 << 10];
    loop {
        // The other side doesn't hear of a closed connection through a cut either.
        let read = reader.read(&mut buffer).await;
        let before = weather.borrow().resets;
        let is_over = weather.borrow().meter(&direction, *read.as_ref().unwrap_or(&0));
        let is_cut = |it: &Weather| it.cut.contains(&direction) || is_over && it.limit.is_some();
        let open = weather.wait_for(|weather| !is_cut(weather)).await;
        if open.map_err(io::Error::other)?.resets != before {
            return Err(io::ErrorKind::ConnectionReset.into());
        }
        match read? {
            0 => return Ok(()),
            length => writer.write_all(&buffer[..length]).await?,
        }
    }
}
