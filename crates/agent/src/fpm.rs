//! Zebra's forwarding-plane stream: who may send it, and its frames.

use std::io::{self, BufReader, Read};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, ensure};
use nix::unistd::{User, geteuid};

use crate::inputs::{Input, Inputs, Reader, put_this_thread_first, wait_for_any};
use crate::process::ProcEntry;
use crate::socket_owner;
use crate::vty::Vty;

const VERSION: u8 = 1;
const NETLINK: u8 = 1;
const HEADER_BYTES: usize = 4;

pub struct FpmSettings {
    /// Zebra connects here.
    pub address: SocketAddr,
    /// The name or number of the user that zebra runs as. With `None`, it is `frr`.
    pub user: Option<String>,
    pub vty: Vty,
}

/// The ways to tell whether the zebra that has connected is stalled.
#[derive(Default)]
pub struct ZebraProbes {
    /// If the agent can see it.
    pub process: Option<ProcEntry>,
    /// Its socket for commands, unless it isn't to be asked.
    pub vty: Option<PathBuf>,
}

pub struct FpmServer {
    listener: TcpListener,
    /// FPM has no authentication, so the kernel is asked who has connected.
    users: Vec<u32>,
    vty: Vty,
}

impl FpmServer {
    pub fn bind(FpmSettings { address, user, vty }: &FpmSettings) -> anyhow::Result<FpmServer> {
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
        Ok(FpmServer { listener, users, vty: vty.clone() })
    }

    /// Serves one zebra at a time, for ever.
    pub fn serve(&self, inputs: &Inputs) {
        put_this_thread_first();
        let mut last_refused = None;
        for stream in self.listener.incoming().flatten() {
            let owner = socket_owner::of_far_end(&stream);
            let user = owner.map(|it| it.user);
            if let Some(owner) = owner.filter(|it| self.users.contains(&it.user)) {
                let process = owner.process();
                let vty = self.vty.path(process.as_ref());
                inputs.send(Input::ZebraConnected(ZebraProbes { process, vty }));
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

/// Notes when nothing waited. A frame that has come in part is still being written then.
struct WatchedStream<'a> {
    stream: TcpStream,
    inputs: &'a Inputs,
    looked_at: Instant,
}

impl Read for WatchedStream<'_> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        self.stream.set_nonblocking(true)?;
        loop {
            let began = Instant::now();
            match self.stream.read(bytes) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                read => return read,
            }
            self.looked_at = began;
            self.inputs.note_read_until(Reader::Zebra, Some(began));
            wait_for_any([self.stream.as_fd()], &mut self.looked_at);
        }
    }
}

fn relay(stream: TcpStream, inputs: &Inputs) {
    let mut stream = BufReader::new(WatchedStream { stream, inputs, looked_at: Instant::now() });
    let error = loop {
        // Zebra must never wait. It sends everything again when it has reconnected.
        let (frame, since) = (read_frame(&mut stream), stream.get_ref().looked_at);
        match frame.map(|frame| inputs.offer_since(since, Input::Zebra(frame))) {
            Ok(true) => {}
            Ok(false) => break io::Error::other("the agent is too far behind"),
            Err(error) => break error,
        }
    };
    drop(stream);
    tracing::warn!(%error, "zebra's stream has ended, so the routes are no longer known");
    inputs.send(Input::ZebraGone);
    inputs.note_read_until(Reader::Zebra, None);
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
