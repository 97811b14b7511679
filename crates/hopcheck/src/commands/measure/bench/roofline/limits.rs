//! Measures what this machine's memory, kernel and disk cost, in about two seconds.

use nix::time::{ClockId, clock_gettime};
use rand::Rng;
use serde::Serialize;
use std::fmt::{self, Display, Formatter};
use std::hint::black_box;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

/// Each is a thread's CPU time, unless it is called a wait.
#[derive(Clone, Copy, Serialize)]
pub struct MachineCosts {
    pub cache_miss_us: f64,
    pub system_call_us: f64,
    /// On one of many connections.
    pub read_and_answer_us: f64,
    /// A message to a thread that sleeps, at both ends.
    pub hop_us: f64,
    pub hop_wait_us: f64,
    pub sync_us: f64,
    pub sync_wait_us: f64,
}

impl MachineCosts {
    /// The disk is that of `folder`.
    pub fn measure(folder: &Path) -> io::Result<MachineCosts> {
        let (hop, sync) = (hop()?, sync(folder)?);
        let ask_kernel = |_| {
            black_box(std::os::unix::process::parent_id());
            Ok(())
        };
        Ok(MachineCosts {
            cache_miss_us: cache_miss_us()?,
            system_call_us: time(200_000, ask_kernel)?.cpu_us,
            read_and_answer_us: read_and_answer_us()?,
            hop_us: hop.cpu_us,
            hop_wait_us: hop.wait_us / 2.0,
            sync_us: sync.cpu_us,
            sync_wait_us: sync.wait_us,
        })
    }
}

/// The mean of several times.
struct Timing {
    cpu_us: f64,
    wait_us: f64,
}

fn time(times: usize, work: impl FnMut(usize) -> io::Result<()>) -> io::Result<Timing> {
    let cpu = || clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).map(Duration::from);
    let (cpu_before, start) = (cpu()?, Instant::now());
    (0..times).try_for_each(work)?;
    let each_us = |all: Duration| all.as_secs_f64() * 1e6 / times as f64;
    Ok(Timing { cpu_us: each_us(cpu()? - cpu_before), wait_us: each_us(start.elapsed()) })
}

fn cache_miss_us() -> io::Result<f64> {
    const LINES: usize = 4 << 20;
    // Sattolo's shuffle makes one cycle of all the cache lines.
    let mut lines: Vec<[usize; 8]> = (0..LINES).map(|line| [line; 8]).collect();
    let mut random = rand::rng();
    (1..LINES).rev().for_each(|line| lines.swap(line, random.random_range(0..line)));
    let mut at = 0;
    let follow = |_| {
        at = black_box(lines[at][0]);
        Ok(())
    };
    Ok(time(LINES / 4, follow)?.cpu_us)
}

const MESSAGE: [u8; 128] = [0; _];

fn connect(listener: &TcpListener) -> io::Result<[TcpStream; 2]> {
    let ends = [TcpStream::connect(listener.local_addr()?)?, listener.accept()?.0];
    ends.iter().try_for_each(|end| end.set_nodelay(true))?;
    Ok(ends)
}

fn answer(mut socket: &TcpStream) -> io::Result<()> {
    let mut message = MESSAGE;
    socket.read_exact(&mut message)?;
    socket.write_all(&message)
}

fn read_and_answer_us() -> io::Result<f64> {
    /// Too many for a core's own caches.
    const CONNECTIONS: usize = 2000;
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let mut pairs = vec![connect(&listener)?];
    // A low limit on open files leaves fewer.
    pairs.extend((1..CONNECTIONS).map_while(|_| connect(&listener).ok()));
    pairs.iter().try_for_each(|pair| (&pair[1]).write_all(&MESSAGE))?;
    let count = pairs.len();
    Ok(time(20 * count, |turn| answer(&pairs[turn % count][turn / count % 2]))?.cpu_us)
}

/// One end of a round trip, which is one sending and one waking.
fn hop() -> io::Result<Timing> {
    let [mut near, far] = connect(&TcpListener::bind("127.0.0.1:0")?)?;
    std::thread::spawn(move || while answer(&far).is_ok() {});
    near.write_all(&MESSAGE)?;
    time(2000, |_| answer(&near))
}

fn sync(folder: &Path) -> io::Result<Timing> {
    const TIMES: usize = 100;
    const BLOCK: [u8; 4096] = [1; _];
    let mut file = tempfile::tempfile_in(folder)?;
    file.write_all(&BLOCK.repeat(TIMES))?;
    file.sync_all()?;
    time(TIMES, |block| {
        file.write_all_at(&BLOCK, (block * BLOCK.len()) as u64)?;
        file.sync_data()
    })
}

impl Display for MachineCosts {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "  {:<44}{:>9} {:>9}", "this machine, in us", "CPU", "wait")?;
        for (name, cpu_us, wait_us) in [
            ("a load that misses the cache", self.cache_miss_us, None),
            ("a system call", self.system_call_us, None),
            ("reading and answering one of many sockets", self.read_and_answer_us, None),
            ("a message to a thread that sleeps", self.hop_us, Some(self.hop_wait_us)),
            ("a synced write", self.sync_us, Some(self.sync_wait_us)),
        ] {
            write!(f, "\n  {name:<44}{cpu_us:>9.2}")?;
            wait_us.iter().try_for_each(|wait_us| write!(f, " {wait_us:>9.0}"))?;
        }
        Ok(())
    }
}
