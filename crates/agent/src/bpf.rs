//! Finds BPF programs on the hooks of `tcx` and of netfilter, which `tc` and `nft` don't list and netlink doesn't announce.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use nix::errno::Errno;
use nix::libc;

const BPF_PROG_QUERY: libc::c_long = 16;
const BPF_LINK_GET_FD_BY_ID: libc::c_long = 30;
const BPF_LINK_GET_NEXT_ID: libc::c_long = 31;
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

/// Whether each BPF link, by id, is on a hook of this router's netfilter.
#[derive(Default)]
pub struct Links(BTreeMap<u32, bool>);

impl Links {
    /// As `bpftool net` has it. Without `CAP_SYS_ADMIN` the kernel lists no link.
    pub fn netfilter_listing(&mut self) -> String {
        let next = |&id: &u32| call(BPF_LINK_GET_NEXT_ID, [id, 0]).ok().map(|(_, words)| words[1]);
        let judge = |id| Some((id, self.0.get(&id).copied().or_else(|| is_on_our_netfilter(id))?));
        self.0 = std::iter::successors(next(&0), next).filter_map(judge).collect();
        let has_some = self.0.values().any(|&it| it);
        if has_some { "netfilter:\nprog_id\n" } else { "" }.into()
    }
}

/// `None` if the link has gone. The kernel doesn't say which network namespace it is in, so it counts
/// unless processes have it open, and all of those are in others.
fn is_on_our_netfilter(id: u32) -> Option<bool> {
    let describe = || {
        let (descriptor, _) = call(BPF_LINK_GET_FD_BY_ID, [id, 0]).ok()?;
        let text = fs::read_to_string(format!("/proc/self/fdinfo/{descriptor}"));
        _ = nix::unistd::close(descriptor as i32);
        text.ok()
    };
    if !describe()?.contains("link_type:\tnetfilter") {
        return Some(false);
    }
    let entries =
        |path: &Path| fs::read_dir(path).into_iter().flatten().flatten().map(|it| it.path());
    let line = format!("link_id:\t{id}\n");
    let holds_it = |process: &Path| {
        let is_bpf = |it: &PathBuf| {
            fs::read_link(it).is_ok_and(|it| it.to_string_lossy().starts_with("anon_inode:bpf"))
        };
        let details =
            |it: PathBuf| fs::read_to_string(process.join("fdinfo").join(it.file_name()?)).ok();
        entries(&process.join("fd")).filter(is_bpf).filter_map(details).any(|it| it.contains(&line))
    };
    let namespace = |process: &Path| fs::read_link(process.join("ns/net")).ok();
    let holders = entries(Path::new("/proc")).filter(|it| holds_it(it));
    let namespaces = Vec::from_iter(holders.filter_map(|it| namespace(&it)));
    let is_ours = namespace(Path::new("/proc/self")).is_none_or(|it| namespaces.contains(&it));
    describe().map(|_| is_ours || namespaces.is_empty())
}

/// For the commands that take two words at most, and no pointer. Returns the result, and all words.
fn call(command: libc::c_long, first: [u32; 2]) -> nix::Result<(libc::c_long, [u32; WORDS])> {
    let mut words = [0u32; WORDS];
    words[..2].copy_from_slice(&first);
    // SAFETY: the kernel touches only the array, since every pointer in it is null.
    #[expect(unsafe_code, reason = "the C library has no wrapper for this call")]
    let code =
        unsafe { libc::syscall(libc::SYS_bpf, command, words.as_mut_ptr(), size_of_val(&words)) };
    Errno::result(code).map(|code| (code, words))
}
