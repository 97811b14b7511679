//! Finds the NICs that have filters of their own, which netlink neither lists nor announces.

use std::os::fd::AsRawFd;

use hopcheck_feeds::linux::filtering_nics;
use nix::libc;
use nix::sys::socket::{AddressFamily, SockFlag, SockType, socket};

const ETHTOOL_GRXCLSRLCNT: u32 = 0x2e;
/// Of the 32-bit words in `struct ethtool_rxnfc`.
const WORDS: usize = 48;
const COUNT_AT: usize = 46;

/// Those that may lose packets, as `ethtool.txt` has them. Rules that only pick a queue are left out,
/// since some drivers make one for each flow.
pub fn listing() -> anyhow::Result<String> {
    let socket = socket(AddressFamily::Inet, SockType::Datagram, SockFlag::SOCK_CLOEXEC, None)?;
    let mut text = String::new();
    for interface in &nix::net::if_::if_nameindex()? {
        if rule_count(&socket, interface.name().to_bytes()) > 0 {
            let name = interface.name().to_string_lossy();
            let rules = super::output(&format!("ethtool -n {name}"))?;
            if !filtering_nics(&format!("dev {name}\n{rules}"))?.is_empty() {
                text += &format!("dev {name}\nAction: Drop\n");
            }
        }
    }
    Ok(text)
}

/// A driver that has no such rules fails the call, and leaves the count at 0.
#[expect(unsafe_code, reason = "no library that the agent has makes this call")]
fn rule_count(socket: &impl AsRawFd, interface: &[u8]) -> u32 {
    let mut words = [0; WORDS];
    words[0] = ETHTOOL_GRXCLSRLCNT;
    let mut ifr_name = [0; libc::IFNAMSIZ];
    let letters = ifr_name[..libc::IFNAMSIZ - 1].iter_mut().zip(interface);
    letters.for_each(|(to, &from)| *to = from as libc::c_char);
    let ifr_ifru = libc::__c_anonymous_ifr_ifru { ifru_data: words.as_mut_ptr().cast() };
    let mut request = libc::ifreq { ifr_name, ifr_ifru };
    // SAFETY: for this command the kernel reads the request, and reads and writes one `ethtool_rxnfc`,
    // which `words` is as large as. Both outlive the call.
    unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCETHTOOL as _, &raw mut request) };
    words[COUNT_AT]
}
