//! Notices a change of the legacy iptables, which the kernel doesn't announce.
//!
//! A look takes microseconds, so there is one beside each of the kernel's messages, which puts the two in order.

use std::os::fd::{AsRawFd, OwnedFd};
use std::time::Instant;

use nix::errno::Errno;
use nix::libc;
use nix::sys::socket::{AddressFamily, SockFlag, SockType, socket};

/// Looking takes no more than one part in this many of a core.
const REST: u32 = 10;
/// Below this, a look that took long was only held up.
const FEW_BYTES: usize = 256 << 10;
const GET_INFO: i32 = 64;
const GET_ENTRIES: i32 = 65;
const NAME_BYTES: usize = 32;
/// `ipt_getinfo` ends with the size of the entries.
const INFO_BYTES: usize = 84;
const ENTRIES_AT: usize = (NAME_BYTES + 4).next_multiple_of(align_of::<u64>());

/// One family's tables.
struct Tables {
    socket: OwnedFd,
    level: i32,
    /// To ask for a table that isn't listed here would load it.
    names: &'static str,
    /// Where an entry has its length. Its counters begin six bytes later.
    length_at: usize,
}

pub struct LegacyTables {
    families: Vec<Tables>,
    last: Vec<nix::Result<Vec<u8>>>,
    looked_at: Instant,
    rested_at: Instant,
}

impl LegacyTables {
    pub fn new() -> Self {
        let families = [
            (AddressFamily::Inet, libc::IPPROTO_IP, "/proc/net/ip_tables_names", 90),
            (AddressFamily::Inet6, libc::IPPROTO_IPV6, "/proc/net/ip6_tables_names", 142),
        ];
        let open = |(family, level, names, length_at)| {
            let socket = socket(family, SockType::Datagram, SockFlag::SOCK_CLOEXEC, None).ok()?;
            Some(Tables { socket, level, names, length_at })
        };
        let (families, now) = (families.into_iter().filter_map(open).collect(), Instant::now());
        let mut tables = Self { families, last: Vec::new(), looked_at: now, rested_at: now };
        tables.changed_since(true);
        tables
    }

    /// If they have changed, when they last were as before. Large ones are looked at less often, unless it `must`.
    pub fn changed_since(&mut self, must: bool) -> Option<Instant> {
        let began = Instant::now();
        if began < self.rested_at && !must {
            return None;
        }
        let all = Vec::from_iter(self.families.iter().flat_map(Tables::rules));
        let is_large = all.iter().flatten().map(Vec::len).sum::<usize>() > FEW_BYTES;
        self.rested_at = if is_large { began + began.elapsed() * REST } else { began };
        let since = std::mem::replace(&mut self.looked_at, began);
        (std::mem::replace(&mut self.last, all) != self.last).then_some(since)
    }
}

impl Tables {
    fn rules(&self) -> Vec<nix::Result<Vec<u8>>> {
        let names = std::fs::read_to_string(self.names).unwrap_or_default();
        // It fails if the table is replaced between its two questions.
        names.lines().map(|it| self.entries(it).or_else(|_| self.entries(it))).collect()
    }

    /// With their counters at zero.
    fn entries(&self, table: &str) -> nix::Result<Vec<u8>> {
        let mut bytes = Vec::from(table);
        bytes.resize(INFO_BYTES, 0);
        self.ask(GET_INFO, &mut bytes)?;
        let size = *bytes.last_chunk().expect("it is longer");
        bytes.truncate(NAME_BYTES);
        bytes.extend(size);
        bytes.resize(ENTRIES_AT + u32::from_ne_bytes(size) as usize, 0);
        self.ask(GET_ENTRIES, &mut bytes)?;
        let mut at = ENTRIES_AT + self.length_at;
        while let Some([a, b, _, _, _, _, counters @ ..]) = bytes.get_mut(at..at + 22) {
            counters.fill(0);
            at += usize::from(u16::from_ne_bytes([*a, *b])).max(1);
        }
        Ok(bytes)
    }

    fn ask(&self, question: i32, bytes: &mut [u8]) -> nix::Result<()> {
        let (socket, mut length) = (self.socket.as_raw_fd(), bytes.len() as libc::socklen_t);
        // SAFETY: the kernel writes no more than `length` bytes.
        #[expect(unsafe_code, reason = "no crate wraps an option that is both read and written")]
        let code = unsafe {
            libc::getsockopt(socket, self.level, question, bytes.as_mut_ptr().cast(), &mut length)
        };
        Errno::result(code).map(drop)
    }
}
