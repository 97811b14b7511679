//! Finds BPF programs on the hooks of `tcx` and of netfilter, which `tc` and `nft` don't list and netlink doesn't announce.

mod netfilter;

use std::fs;

use nix::errno::Errno;
use nix::libc;

pub use self::netfilter::BpfLinks;

const BPF_PROG_QUERY: libc::c_long = 16;
/// The kernel's numbers for them.
const HOOKS: [(u32, &str); 2] = [(46, "ingress"), (47, "egress")];
/// Of the 32-bit words in the part of `union bpf_attr` that a query uses.
const WORDS: usize = 16;
const COUNT_AT: usize = 6;

/// A line for each hook that has programs, which begins as one of `bpftool net` does.
pub fn tcx_listing() -> nix::Result<String> {
    let mut text = String::new();
    for interface in &nix::net::if_::if_nameindex()? {
        let (name, index) = (interface.name().to_string_lossy(), interface.index());
        for (hook, word) in HOOKS {
            match program_count(index, hook) {
                // The interface has gone, or the kernel has no such hooks.
                Ok(0) | Err(Errno::ENODEV | Errno::ENOENT) => {}
                Err(Errno::EINVAL | Errno::E2BIG | Errno::ENOSYS) => return Ok(text),
                Err(Errno::EPERM) if is_in_a_user_namespace() => return Ok(text),
                Ok(_) => text += &format!("{name}({index}) tcx/{word}\n"),
                Err(error) => return Err(error),
            }
        }
    }
    Ok(text)
}

/// Nobody in there can ask, and nobody in there can attach a program.
fn is_in_a_user_namespace() -> bool {
    let map = fs::read_to_string("/proc/self/uid_map");
    map.is_ok_and(|it| it.split_whitespace().ne(["0", "0", "4294967295"]))
}

fn program_count(interface: u32, hook: u32) -> nix::Result<u32> {
    call(BPF_PROG_QUERY, [interface, hook]).map(|(_, words)| words[COUNT_AT])
}

/// For the commands that take two words at most, and write through no pointer. Returns the result, and all words.
fn call(command: libc::c_long, first: [u32; 2]) -> nix::Result<(libc::c_long, [u32; WORDS])> {
    let mut words = [0u32; WORDS];
    words[..2].copy_from_slice(&first);
    // SAFETY: the kernel writes only to the array.
    #[expect(unsafe_code, reason = "the C library has no wrapper for this call")]
    let code =
        unsafe { libc::syscall(libc::SYS_bpf, command, words.as_mut_ptr(), size_of_val(&words)) };
    Errno::result(code).map(|code| (code, words))
}
