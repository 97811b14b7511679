//! Finds out who has opened a connection over loopback.

use std::net::{IpAddr, SocketAddr, TcpStream};

use crate::process::ProcEntry;

const ESTABLISHED: &str = "01";

#[derive(Clone, Copy)]
pub struct SocketOwner {
    pub user: u32,
    inode: u64,
}

impl SocketOwner {
    /// `None` if it is in another PID namespace, or the agent may not look at its files.
    pub fn process(self) -> Option<ProcEntry> {
        let name = format!("socket:[{}]", self.inode);
        ProcEntry::neighbours().find(|it| it.descriptors(&name).next().is_some())
    }
}

/// `None` if that end has been closed.
pub fn of_far_end(stream: &TcpStream) -> Option<SocketOwner> {
    let ends = [stream.peer_addr().ok()?, stream.local_addr().ok()?];
    let tables = ["/proc/net/tcp", "/proc/net/tcp6"].into_iter();
    tables.filter_map(|it| std::fs::read_to_string(it).ok()).find_map(|it| owner(&it, ends))
}

/// A socket that has been closed is listed as root's, so only an open one counts.
fn owner(table: &str, ends: [SocketAddr; 2]) -> Option<SocketOwner> {
    let ends = ends.map(|it| Some((it.ip().to_canonical(), it.port())));
    table.lines().find_map(|line| match Vec::from_iter(line.split_whitespace())[..] {
        [_, own, other, ESTABLISHED, _, _, _, user, _, inode, ..]
            if inode != "0" && [own, other].map(address) == ends =>
        {
            Some(SocketOwner { user: user.parse().ok()?, inode: inode.parse().ok()? })
        }
        _ => None,
    })
}

/// The kernel prints an address as 32-bit words of this machine.
fn address(text: &str) -> Option<(IpAddr, u16)> {
    let (words, port) = text.split_once(':')?;
    let word = |at| u32::from_str_radix(words.get(at..at + 8)?, 16).ok().map(u32::to_ne_bytes);
    let bytes = (0..words.len()).step_by(8).map(word).collect::<Option<Vec<_>>>()?.concat();
    let v4 = <[u8; 4]>::try_from(&bytes[..]).map(IpAddr::from);
    let ip = v4.or_else(|_| <[u8; 16]>::try_from(&bytes[..]).map(IpAddr::from)).ok()?;
    Some((ip.to_canonical(), u16::from_str_radix(port, 16).ok()?))
}

#[cfg(test)]
mod tests {
    use std::net::{Shutdown, TcpListener};

    use super::*;

    #[test]
    fn a_connection_has_its_user_only_while_it_is_open() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let far = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let near = listener.accept().unwrap().0;
        assert_eq!(of_far_end(&near).map(|it| it.user), Some(nix::unistd::geteuid().as_raw()));
        far.shutdown(Shutdown::Both).unwrap();
        assert!(of_far_end(&near).is_none());
    }
}
