//! Finds BPF programs on the `tcx` hooks, which `tc` doesn't list and netlink doesn't announce.

use nix::errno::Errno;
use nix::libc;

const BPF_PROG_QUERY: libc::c_long = 16;
/// The kernel's numbers for them.
const HOOKS: [(u32, &str); 2] = [(46, "ingress"), (47, "egress")];
/// Of the 32-bit words in the part of `union bpf_attr` that a query uses.
const WORDS: usize = 16;
const COUNT_AT: usize = 6;

/// A line for each hook that has programs, which begins as one of `bpftool net` does.
pub fn listing() -> nix::Result<String> {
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
    let map = std::fs::read_to_string("/proc/self/uid_map");
    map.is_ok_and(|it| it.split_whitespace().ne(["0", "0", "4294967295"]))
}

fn program_count(interface: u32, hook: u32) -> nix::Result<u32> {
    let mut query = [0u32; WORDS];
    (query[0], query[1]) = (interface, hook);
    // SAFETY: the kernel touches only the array, since every pointer in it is null.
    #[expect(unsafe_code, reason = "the C library has no wrapper for this call")]
    let code = unsafe {
        libc::syscall(libc::SYS_bpf, BPF_PROG_QUERY, query.as_mut_ptr(), size_of_val(&query))
    };
    Errno::result(code).map(|_| query[COUNT_AT])
}
