//! Reads all of the kernel's sockets in one thread, so that it can tell when their order is known.
//!
//! Each round takes all that waits. What different rounds find is in order, and so is what one socket has.

use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Instant;

use hopcheck_client::Span;
use netlink_sys::Socket;

use crate::inputs::{Input, Inputs, Reader, put_this_thread_first, wait_for_any};
use crate::legacy::LegacyTables;
use crate::netlink;

/// Of one socket, in a round.
const MOST_DATAGRAMS: usize = 1024;

/// With what its datagrams mean. It mustn't block.
pub type Followed = (Arc<Socket>, fn(Vec<u8>) -> Option<Input>);

pub fn follow(sockets: &[Followed], mut legacy: LegacyTables, inputs: &Inputs) -> ! {
    put_this_thread_first();
    let is_receipt = |it: &Input| matches!(it, Input::Receipt(_));
    let mut looked_at = Instant::now();
    loop {
        let (began, mut is_all) = (Instant::now(), true);
        let mut found = Vec::from_iter(sockets.iter().map(|it| take_waiting(it, &mut is_all)));
        let legacy_since = legacy.changed_since(found.iter().flatten().any(is_receipt));
        found.extend(legacy_since.map(|_| vec![Input::Changed]));
        let has_news = |found: &&Vec<Input>| !found.iter().all(is_receipt);
        // What came just before that may be on a socket that had already been read.
        if found[1..].iter().any(|it| has_news(&it)) {
            let all = found.iter_mut().zip(sockets);
            all.for_each(|(found, socket)| found.extend(take_waiting(socket, &mut is_all)));
        }
        let since = legacy_since.map_or(looked_at, |it| it.min(looked_at));
        let with_news = found.iter().filter(has_news).count();
        if with_news > 1 || with_news == 1 && Span::until_now(since).is_vague() {
            inputs.send(Input::Undated { since });
        }
        let (receipts, news): (Vec<_>, _) = found.into_iter().flatten().partition(is_receipt);
        news.into_iter().chain(receipts).for_each(|it| inputs.send_since(since, it));
        if is_all {
            looked_at = began;
            inputs.note_read_until(Reader::Kernel, Some(began));
            wait_for_any(sockets.iter().map(|it| it.0.as_fd()), &mut looked_at);
        }
    }
}

fn take_waiting((socket, meaning): &Followed, is_all: &mut bool) -> Vec<Input> {
    let mut inputs = Vec::new();
    for _ in 0..MOST_DATAGRAMS {
        match socket.recv_from_full() {
            Ok((bytes, _)) => inputs
                .extend(netlink::receipt(&bytes).map(Input::Receipt).or_else(|| meaning(bytes))),
            Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => return inputs,
            Err(_) => {
                // The kernel tells of a loss ahead of older messages, and goes on dropping new
                // ones until those have been read.
                netlink::discard_backlog(socket);
                inputs.push(Input::Lost);
            }
        }
    }
    *is_all = false;
    inputs
}
