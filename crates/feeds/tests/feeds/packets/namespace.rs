//! Network namespaces that have no name, and so vanish with the test.

use std::fs::File;
use std::os::fd::{AsRawFd, OwnedFd};
use std::process::Command;

use nix::sched::{CloneFlags, setns, unshare};
use nix::sys::socket::{self, AddressFamily, LinkAddr, MsgFlags, SockFlag, SockProtocol, SockType};

use super::Sightings;
use super::probe::{self, MAC};

pub struct Namespace(File);

impl Namespace {
    pub fn new() -> Namespace {
        let make = || {
            unshare(CloneFlags::CLONE_NEWNET).unwrap();
            File::open("/proc/thread-self/ns/net").unwrap()
        };
        Namespace(std::thread::spawn(make).join().unwrap())
    }

    /// What `ip` takes after `netns`.
    pub fn path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd())
    }

    /// Sockets that it opens stay in the namespace, and so do programs that it starts.
    pub fn within<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        let enter = || setns(&self.0, CloneFlags::CLONE_NEWNET).map(|()| work()).unwrap();
        std::thread::scope(|scope| scope.spawn(enter).join().unwrap())
    }

    #[track_caller]
    pub fn sh(&self, script: &str) -> String {
        let output = self.within(|| Command::new("sh").args(["-ec", script]).output().unwrap());
        assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    /// The kernel takes a moment to see that a link is up.
    pub fn await_links(&self, names: &[&str]) {
        let wait = |name| {
            format!(
                "for i in $(seq 3000); do ip link show dev {name} | grep -q 'state UP' && break; sleep 0.01; done"
            )
        };
        self.sh(&Vec::from_iter(names.iter().map(wait)).join("\n"));
    }

    /// Sockets that get a copy of each probe that the namespace takes for its own.
    pub fn listeners(&self) -> Vec<OwnedFd> {
        let open = |family, protocol| {
            socket::socket(family, SockType::Raw, SockFlag::SOCK_NONBLOCK, protocol).unwrap()
        };
        let of = |family| [SockProtocol::Udp, SockProtocol::Tcp].map(|it| open(family, it));
        self.within(|| {
            [AddressFamily::Inet, AddressFamily::Inet6].into_iter().flat_map(of).collect()
        })
    }
}

/// The far ends of all edge ports. That of a switch's port is named `SWITCH-PORT`.
pub struct Hosts {
    socket: OwnedFd,
    ports: Vec<(String, LinkAddr)>,
}

/// The script that makes an edge port.
pub fn edge_port(hosts: &Namespace, switch: &str, port: &str) -> String {
    format!(
        "ip link add name {port} address {MAC} type veth peer name {switch}-{port} netns {}\n",
        hosts.path()
    )
}

impl Hosts {
    pub fn new(namespace: &Namespace) -> Hosts {
        namespace.within(|| {
            let socket = socket::socket(
                AddressFamily::Packet,
                SockType::Raw,
                SockFlag::SOCK_NONBLOCK,
                SockProtocol::EthAll,
            )
            .unwrap();
            socket::setsockopt(&socket, socket::sockopt::RcvBufForce, &(16 << 20)).unwrap();
            let all = nix::ifaddrs::getifaddrs().unwrap();
            let ports = all.filter_map(|it| {
                Some((it.interface_name.replace('-', ":"), *it.address?.as_link_addr()?))
            });
            Hosts { socket, ports: ports.collect() }
        })
    }

    /// `place` is `SWITCH:PORT`.
    pub fn send(&self, place: &str, frame: &[u8]) {
        let (_, address) = self.ports.iter().find(|it| it.0 == place).unwrap();
        // A veth reports it when the other end drops the frame.
        _ = socket::sendto(self.socket.as_raw_fd(), frame, address, MsgFlags::empty());
    }

    pub fn look(&self, seen: &mut Sightings) {
        let mut buffer = [0; 2048];
        while let Ok((length, Some(from))) =
            socket::recvfrom::<LinkAddr>(self.socket.as_raw_fd(), &mut buffer)
        {
            let place = self.ports.iter().find(|it| it.1.ifindex() == from.ifindex()).unwrap();
            if let Some(id) = probe::in_frame(&buffer[..length]) {
                seen.entry(id).or_default().insert(place.0.clone());
            }
        }
    }
}

pub fn look_at(listeners: &[OwnedFd], switch: &str, seen: &mut Sightings) {
    let mut buffer = [0; 2048];
    for listener in listeners {
        while let Ok(length) = socket::recv(listener.as_raw_fd(), &mut buffer, MsgFlags::empty()) {
            probe::in_payload(&buffer[..length])
                .into_iter()
                .for_each(|id| _ = seen.entry(id).or_default().insert(switch.into()));
        }
    }
}
