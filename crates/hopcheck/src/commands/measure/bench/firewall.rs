//! Cuts nodes of a local cluster off, in a network namespace that has nothing else in it.
//!
//! All nodes have one address, so the firewall tells their sockets apart by their group ids.

use anyhow::{Context, ensure};
use nix::sched::{CloneFlags, unshare};
use std::process::Command;

/// The first node's group id. No file is shared by it, so any will do.
pub const FIRST_GID: u32 = 61_000;

/// Moves this thread, and whatever it starts from now on, to a loopback of its own.
pub fn isolate() -> anyhow::Result<()> {
    unshare(CloneFlags::CLONE_NEWNET).context("--cut-off needs root, for a network namespace")?;
    run("ip", &["link", "set", "lo", "up"])?;
    heal()
}

/// Silently drops both directions of every connection on which one of these groups sends a packet.
pub fn cut_off(gids: &[u32]) -> anyhow::Result<()> {
    let gids = gids.iter().map(u32::to_string).collect::<Vec<_>>().join(", ");
    let chain =
        |hook, rule| format!("chain {hook} {{ type filter hook {hook} priority 0; {rule}; }};");
    let mark = chain("output", format!("meta skgid {{ {gids} }} ct mark set 1"));
    let drop = chain("input", "ct mark 1 drop".into());
    run("nft", &[&format!("table ip hopcheck {{ {mark} {drop} }}")])
}

pub fn heal() -> anyhow::Result<()> {
    run("nft", &["add table ip hopcheck; delete table ip hopcheck"])
}

fn run(program: &str, arguments: &[&str]) -> anyhow::Result<()> {
    let status = Command::new(program).args(arguments).status();
    let status = status.with_context(|| format!("--cut-off needs the program `{program}`"))?;
    ensure!(status.success(), "`{program}` failed");
    Ok(())
}
