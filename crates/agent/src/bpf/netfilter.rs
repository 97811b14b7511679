//! Finds BPF programs on netfilter's hooks.
//!
//! With `CAP_SYS_ADMIN` the kernel lists every link. Without, it lists this namespace's hooks if it has
//! `nfnetlink_hook`. Failing that, any user or namespace may keep one alive unseen.

use std::collections::BTreeMap;
use std::io::BufRead;
use std::{fs, io};

use netlink_packet_core::NlasIterator;
use nix::errno::Errno;
use nix::libc;

use super::{call, is_in_a_user_namespace};
use crate::netlink::Dump;
use crate::process::ProcEntry;

const BPF_LINK_GET_FD_BY_ID: libc::c_long = 30;
const BPF_LINK_GET_NEXT_ID: libc::c_long = 31;
const OPEN_FILE: &str = "anon_inode:bpf";
const ON_NETFILTER: &str = "link_type:\tnetfilter";
/// IPv4 and IPv6 each have so many, and only they take programs.
const HOOKS: u32 = 5;
const UNLISTED: &str = "the agent can't list its programs; give it CAP_SYS_ADMIN, load nfnetlink_hook, \
    or start it with --no-netfilter-bpf if there are none";

pub struct BpfLinks {
    /// Whether each, by id, is on a hook of this router's netfilter.
    known: BTreeMap<u32, bool>,
    /// The kernel has no `nfnetlink_hook`. Each question would make it try to load that.
    lists_no_hooks: bool,
    /// Whether there may be programs if they can't be listed, once that has been found out.
    may_be_hidden: Option<bool>,
}

impl BpfLinks {
    /// `has_none` is the operator's word, and counts only where they can't be listed.
    pub fn new(has_none: bool) -> BpfLinks {
        let may_be_hidden = has_none.then_some(false);
        BpfLinks { known: BTreeMap::new(), lists_no_hooks: false, may_be_hidden }
    }

    /// As `bpftool net` has it, or why it can't be had.
    pub fn netfilter_listing(&mut self) -> Result<&'static str, &'static str> {
        let is_possible = || may_kernel_have_programs() && !is_in_a_user_namespace();
        match self.among_all_links().or_else(|| self.among_hooks()) {
            Some(true) => Ok("netfilter:\nprog_id\n"),
            None if *self.may_be_hidden.get_or_insert_with(is_possible) => Err(UNLISTED),
            _ => Ok(""),
        }
    }

    fn among_all_links(&mut self) -> Option<bool> {
        let next = |&id: &u32| call(BPF_LINK_GET_NEXT_ID, [id, 0]).map(|(_, words)| words[1]);
        let first = Some(next(&0)).filter(|it| *it != Err(Errno::EPERM))?;
        let judge = |id| Some((id, self.known.get(&id).copied().or_else(|| is_ours(id))?));
        let all = std::iter::successors(first.ok(), |id| next(id).ok());
        self.known = all.filter_map(judge).collect();
        Some(self.known.values().any(|&it| it))
    }

    fn among_hooks(&mut self) -> Option<bool> {
        if self.lists_no_hooks {
            return None;
        }
        let note = |error: &anyhow::Error| {
            let code = error.downcast_ref().and_then(io::Error::raw_os_error);
            self.lists_no_hooks = code == Some(libc::EINVAL);
        };
        let all = [libc::NFPROTO_IPV4, libc::NFPROTO_IPV6]
            .into_iter()
            .flat_map(|family| (0..HOOKS).map(move |hook| Dump::of_hook(family as u8, hook)));
        let all = all.collect::<anyhow::Result<Vec<_>>>().inspect_err(note).ok()?;
        Some(all.iter().flat_map(Dump::messages).any(|it| is_a_program(it.payload())))
    }
}

/// Takes a message of `nfnetlink_hook`.
fn is_a_program(payload: &[u8]) -> bool {
    const HEADER_BYTES: usize = 4;
    const CHAIN_INFO: u16 = 6;
    const INFO_TYPE: u16 = 2;
    const BPF: u32 = 2;
    let value = |attributes: &[u8], kind| {
        let mut all = NlasIterator::new(attributes).map_while(Result::ok);
        all.find(|it| it.kind() == kind).map(|it| it.value().to_vec())
    };
    let info = payload.get(HEADER_BYTES..).and_then(|it| value(it, CHAIN_INFO));
    info.and_then(|it| value(&it, INFO_TYPE)).is_some_and(|it| it == BPF.to_be_bytes())
}

/// `None` if the link has gone. The kernel doesn't say which network namespace it is in, so it counts
/// unless processes have it open, and all of those are in others.
fn is_ours(id: u32) -> Option<bool> {
    let describe = || describe(id);
    if !describe()?.contains(ON_NETFILTER) {
        return Some(false);
    }
    let line = format!("link_id:\t{id}\n");
    let holders =
        ProcEntry::all().filter(|it| it.descriptors(OPEN_FILE).any(|it| it.contains(&line)));
    let namespaces = Vec::from_iter(holders.filter_map(|it| it.namespace()));
    let is_ours = ProcEntry::own().namespace().is_none_or(|it| namespaces.contains(&it));
    describe().map(|_| is_ours || namespaces.is_empty())
}

/// Linux has had them since 6.4, and vendors add them to older ones.
fn may_kernel_have_programs() -> bool {
    let Ok(symbols) = fs::File::open("/proc/kallsyms") else { return true };
    let mut lines = io::BufReader::new(symbols).lines().peekable();
    lines.peek().is_none() || lines.any(|it| it.map_or(true, |it| it.contains(" bpf_nf_link_")))
}

/// What the kernel says of a link.
fn describe(id: u32) -> Option<String> {
    let (descriptor, _) = call(BPF_LINK_GET_FD_BY_ID, [id, 0]).ok()?;
    let text = fs::read_to_string(format!("/proc/self/fdinfo/{descriptor}"));
    _ = nix::unistd::close(descriptor as i32);
    text.ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_program_on_a_hook_is_told_from_a_chain_and_from_the_kernels_own_functions() {
        const NESTED: u16 = 1 << 15;
        let attribute = |kind: u16, value: &[u8]| {
            [&(4 + value.len() as u16).to_ne_bytes(), &kind.to_ne_bytes(), value].concat()
        };
        let number = |kind, value: u32| attribute(kind, &value.to_be_bytes());
        // The header, the hook's number and the priority.
        let function = [vec![2, 0, 0, 0], number(1, 2), number(2, 2)].concat();
        let of_type = |it| {
            let info = [number(2, it), attribute(1 | NESTED, &number(1, 2))].concat();
            [function.clone(), attribute(6 | NESTED, &info)].concat()
        };
        let all = [function.clone(), of_type(1), of_type(2)];
        assert_eq!(all.map(|it| is_a_program(&it)), [false, false, true]);
    }
}
