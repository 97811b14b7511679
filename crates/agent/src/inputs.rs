//! The threads that read the router's sockets, and do nothing else.
//!
//! No message has a time. So each reader keeps noting when it last found nothing waiting.

use std::collections::BTreeMap;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::Context;
use hopcheck_client::Span;
use netlink_sys::Socket;
use netlink_sys::protocols::{NETLINK_NETFILTER, NETLINK_ROUTE, NETLINK_XFRM};
use nix::poll::{PollFd, PollFlags, poll};
use parking_lot::Mutex;

use crate::dumps::Dumps;
use crate::gateways::{Forget, Gateways, Poll};
use crate::legacy::LegacyTables;
use crate::neighbours::{NeighbourNews, Neighbours};
use crate::observer::Observations;
use crate::{bpf, fpm, kernel, netlink};

/// The kernel's multicast groups for links, `tc`, addresses, rules, forwarding, routes and next hops.
const ROUTING_GROUPS: [u32; 11] = [1, 4, 5, 9, 8, 19, 24, 25, 7, 11, 32];
const NFTABLES_GROUP: u32 = 7;
/// Those for what expires, and for policies.
const IPSEC_GROUPS: [u32; 2] = [2, 4];
const POLL_EVERY: Duration = Duration::from_millis(200);
/// Polling takes no more than one part in this many of a core.
const POLL_REST: u32 = 10;
/// Past this many, the kernel's socket fills and says so, and zebra is made to connect again.
const MOST_QUEUED: usize = 1 << 18;

/// How often a reader makes sure that nothing waits. Half of that counts toward its changes' clock error.
const LOOK_EVERY_MS: u8 = 1;
/// After so many looks that find nothing, it tells the observer so.
const LOOKS_PER_ROUND: usize = 10;
/// A receipt can be dropped like any message.
const ASK_AGAIN: Duration = Duration::from_millis(100);

pub enum Input {
    Begin(Box<Neighbours>, Observations),
    /// The cluster has told of other switches' interfaces.
    Neighbours(NeighbourNews),
    Kernel(Vec<u8>),
    /// Something has changed, and only a reading can tell how.
    Changed,
    /// All that one socket had when this was asked for has been passed on.
    Receipt(u32),
    /// What the kernel announces no change of is now so.
    Polled(Dumps),
    Gateways(Gateways),
    /// A router advertisement has come.
    Advertisement,
    /// What follows may have happened at any time since then, and in any order, until the readers have caught up.
    Undated {
        since: Instant,
    },
    /// The kernel has dropped messages.
    Lost,
    /// Nothing is known to have happened.
    Compare,
    ZebraConnected(fpm::ZebraProbes),
    Zebra(Vec<u8>),
    ZebraGone,
}

/// An input, and when what it tells of happened. That span ends as it is read.
pub type Timed = (Span, Input);

#[derive(Clone)]
pub struct Inputs {
    sender: mpsc::SyncSender<Timed>,
    read_until: ReadUntil,
}

#[derive(Clone, Copy)]
pub enum Reader {
    Kernel,
    Zebra,
}

#[derive(Clone, Default)]
struct ReadUntil(Arc<Mutex<[Option<Instant>; 2]>>);

/// The observer's end.
pub struct InputQueue {
    receiver: Receiver<Timed>,
    /// Each with its protocol.
    sockets: Vec<(Arc<Socket>, isize)>,
    last_receipt: u32,
    read_until: ReadUntil,
    /// To the thread that polls the neighbours.
    pub forget: mpsc::Sender<Forget>,
}

impl InputQueue {
    pub fn next(&self, patience: Duration) -> Result<Timed, RecvTimeoutError> {
        self.receiver.recv_timeout(patience)
    }

    /// All that was announced before this moment has been queued.
    pub fn read_until(&self) -> Instant {
        self.read_until.earliest()
    }

    /// Returns what is waiting, which includes all that the kernel has announced until now.
    pub fn drain(&mut self) -> anyhow::Result<Vec<Timed>> {
        let (mut inputs, mut awaited) = (Vec::new(), BTreeMap::new());
        for socket in &self.sockets {
            self.last_receipt = self.last_receipt.wrapping_add(1);
            awaited.insert(self.last_receipt, socket);
        }
        let mut ask_at = Instant::now();
        while !awaited.is_empty() {
            if ask_at <= Instant::now() {
                for (&number, (socket, protocol)) in &awaited {
                    netlink::ask_for_receipt(socket, *protocol, number)?;
                }
                ask_at = Instant::now() + ASK_AGAIN;
            }
            match self.next(ASK_AGAIN) {
                Ok((_, Input::Receipt(number))) => _ = awaited.remove(&number),
                input => inputs.extend(input),
            }
        }
        Ok(inputs)
    }
}

impl Inputs {
    /// Also returns the dumps that [`Input::Polled`] will replace.
    pub fn listen(
        fpm: Option<&fpm::FpmSettings>,
        mut links: bpf::BpfLinks,
    ) -> anyhow::Result<(Inputs, InputQueue, Dumps)> {
        const DENIED: &str = "can't follow the kernel; run with CAP_NET_ADMIN";
        let (sender, receiver) = mpsc::sync_channel(MOST_QUEUED);
        let read_until = ReadUntil::default();
        let inputs = Inputs { sender, read_until: read_until.clone() };
        let (forget, forgotten) = mpsc::channel();
        let mut queue =
            InputQueue { receiver, sockets: Vec::new(), last_receipt: 0, read_until, forget };
        let mut followed = Vec::<kernel::Followed>::new();
        let mut follow = |protocol, groups: &[u32], meaning| {
            let socket = Arc::new(netlink::subscribe(protocol, groups).context(DENIED)?);
            queue.sockets.push((socket.clone(), protocol));
            socket.set_non_blocking(true)?;
            followed.push((socket, meaning));
            anyhow::Ok(())
        };
        follow(NETLINK_ROUTE, &ROUTING_GROUPS, |bytes| Some(Input::Kernel(bytes)))?;
        follow(NETLINK_NETFILTER, &[NFTABLES_GROUP], |bytes| {
            netlink::ends_a_transaction(&bytes).then_some(Input::Changed)
        })?;
        if netlink::has_ipsec() {
            follow(NETLINK_XFRM, &IPSEC_GROUPS, |bytes| {
                netlink::changes_a_policy(&bytes).then_some(Input::Changed)
            })?;
        }
        let (legacy, own) = (LegacyTables::new(), inputs.clone());
        std::thread::spawn(move || kernel::follow(&followed, legacy, &own));
        if let Some(settings) = fpm {
            let (server, inputs) = (fpm::FpmServer::bind(settings)?, inputs.clone());
            std::thread::spawn(move || server.serve(&inputs));
        }
        let polled = Dumps::of_unannounced(&mut links);
        inputs.poll(polled.clone(), links);
        let mut poll = Poll::default();
        let gateways = poll.read()?;
        inputs.send(Input::Gateways(gateways.clone()));
        inputs.poll_gateways(poll, gateways, forgotten);
        Ok((inputs, queue, polled))
    }

    fn poll(&self, mut last: Dumps, mut links: bpf::BpfLinks) {
        let (inputs, mut advertised) = (self.clone(), advertisements());
        let mut looked_at = Instant::now();
        std::thread::spawn(move || {
            loop {
                let began = Instant::now();
                let dumps = Dumps::of_unannounced(&mut links);
                let took = began.elapsed();
                if std::mem::replace(&mut advertised, advertisements()) != advertised {
                    inputs.send(Input::Advertisement);
                }
                if !dumps.has_the_rules_of(&last) {
                    last = dumps.clone();
                    inputs.send_since(looked_at, Input::Polled(dumps));
                }
                looked_at = began;
                std::thread::sleep(POLL_EVERY.max(took * POLL_REST));
            }
        });
    }

    fn poll_gateways(&self, mut poll: Poll, mut last: Gateways, forgotten: Receiver<Forget>) {
        let (inputs, mut looked_at) = (self.clone(), Instant::now());
        std::thread::spawn(move || {
            loop {
                let began = Instant::now();
                forgotten.try_iter().for_each(|it| poll.forget(it));
                let gateways = poll.read().inspect_err(|error| tracing::warn!("{error:#}"));
                let took = began.elapsed();
                if let Ok(gateways) = gateways {
                    if gateways != last {
                        last = gateways.clone();
                        inputs.send_since(looked_at, Input::Gateways(gateways));
                    }
                    looked_at = began;
                }
                std::thread::sleep(POLL_EVERY.max(took * POLL_REST));
            }
        });
    }

    /// The reader has passed on all that came before this moment. With `None` it has nothing to read.
    pub fn note_read_until(&self, reader: Reader, until: Option<Instant>) {
        self.read_until.0.lock()[reader as usize] = until;
    }

    /// Waits for room.
    pub fn send(&self, input: Input) {
        self.send_since(Instant::now(), input);
    }

    /// The same for news from any time since its reader last found none.
    pub fn send_since(&self, since: Instant, input: Input) {
        // The observer lives as long as the process.
        self.dated(since, input).for_each(|it| drop(self.sender.send(it)));
    }

    /// Says whether there was room.
    pub fn offer(&self, input: Input) -> bool {
        self.offer_since(Instant::now(), input)
    }

    pub fn offer_since(&self, since: Instant, input: Input) -> bool {
        self.dated(since, input).all(|it| self.sender.try_send(it).is_ok())
    }

    /// After a pause any thread may wake first, so each looks whether a reader is behind.
    fn dated(&self, since: Instant, input: Input) -> impl Iterator<Item = Timed> {
        let span = Span::until_now(self.read_until.earliest());
        let undated = span.is_vague().then_some(Input::Undated { since: span.since });
        undated.into_iter().chain([input]).map(move |it| (Span { since, ..span }, it))
    }
}

impl ReadUntil {
    fn earliest(&self) -> Instant {
        self.0.lock().iter().flatten().min().copied().unwrap_or_else(Instant::now)
    }
}

/// Or until it is time for another round. Moves `looked_at` on to when nothing was last waiting.
pub fn wait_for_any<'a>(
    sockets: impl IntoIterator<Item = BorrowedFd<'a>>,
    looked_at: &mut Instant,
) {
    let readable = sockets.into_iter().map(|it| PollFd::new(it, PollFlags::POLLIN));
    let mut readable = Vec::from_iter(readable);
    for _ in 0..LOOKS_PER_ROUND {
        let began = Instant::now();
        if poll(&mut readable, LOOK_EVERY_MS) != Ok(0) {
            return;
        }
        // The kernel looks once more when the time is up.
        *looked_at = began + Duration::from_millis(LOOK_EVERY_MS.into());
    }
}

/// How many router advertisements the kernel has had.
fn advertisements() -> Option<u64> {
    let counters = std::fs::read_to_string("/proc/net/snmp6").ok()?;
    let count = counters.lines().find_map(|it| it.strip_prefix("Icmp6InRouterAdvertisements"))?;
    count.trim().parse().ok()
}

/// A reader's delays are errors in its times, and it does little else. This takes `CAP_SYS_NICE`.
pub fn put_this_thread_first() {
    const NICENESS: i32 = -15;
    // SAFETY: it touches no memory.
    #[expect(unsafe_code, reason = "nix has no wrapper for this call")]
    let _ = unsafe { nix::libc::setpriority(nix::libc::PRIO_PROCESS, 0, NICENESS) };
}
