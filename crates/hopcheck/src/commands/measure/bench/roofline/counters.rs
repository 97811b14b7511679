//! Counts what a node does, by its metrics and by `perf`.

use crate::commands::measure::local::Process;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde::Serialize;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

const SYSTEM_CALLS: &str = "raw_syscalls:sys_enter";
const SWITCHES: &str = "context-switches";

/// What can't be counted here is NaN, which is `null` in JSON.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Counts {
    pub cpu_us: f64,
    pub system_calls: f64,
    pub context_switches: f64,
    pub allocations: f64,
    /// Sent to other nodes.
    pub link_bytes: f64,
    pub disk_bytes: f64,
}

impl Counts {
    pub fn combine(self, other: Counts, each: impl Fn(f64, f64) -> f64) -> Counts {
        Counts {
            cpu_us: each(self.cpu_us, other.cpu_us),
            system_calls: each(self.system_calls, other.system_calls),
            context_switches: each(self.context_switches, other.context_switches),
            allocations: each(self.allocations, other.allocations),
            link_bytes: each(self.link_bytes, other.link_bytes),
            disk_bytes: each(self.disk_bytes, other.disk_bytes),
        }
    }
}

pub struct Counter {
    pub node: Process,
    before: Counts,
    perf: Option<Child>,
}

impl Counter {
    pub fn start(node: &Process) -> Counter {
        let mut perf = Command::new("perf");
        perf.args(["stat", "-x,", "-e", SYSTEM_CALLS, "-e", SWITCHES, "-p", &node.pid.to_string()]);
        let perf = perf.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn();
        Counter { node: node.clone(), before: totals(node), perf: perf.ok() }
    }

    pub fn finish(&mut self) -> Counts {
        let since = totals(&self.node).combine(self.before, |now, before| now - before);
        let events = self.stop_perf().unwrap_or_default();
        let count = |event| number(events.lines().find(|it| it.contains(event)), ',', 0);
        Counts { system_calls: count(SYSTEM_CALLS), context_switches: count(SWITCHES), ..since }
    }

    fn stop_perf(&mut self) -> Option<String> {
        let perf = self.perf.take()?;
        kill(Pid::from_raw(perf.id().cast_signed()), Signal::SIGINT).ok()?;
        String::from_utf8(perf.wait_with_output().ok()?.stderr).ok()
    }
}

impl Drop for Counter {
    fn drop(&mut self) {
        self.stop_perf();
    }
}

fn totals(node: &Process) -> Counts {
    let metrics = scrape(node).unwrap_or_default();
    let io = std::fs::read_to_string(format!("/proc/{}/io", node.pid)).unwrap_or_default();
    let named = |text: &str, name| number(text.lines().find(|it| it.starts_with(name)), ' ', 1);
    Counts {
        cpu_us: named(&metrics, "hopcheck_cpu_seconds_total") * 1e6,
        allocations: named(&metrics, "hopcheck_allocations_total"),
        link_bytes: named(&metrics, "hopcheck_link_sent_bytes_total"),
        disk_bytes: named(&io, "write_bytes"),
        ..Counts::default()
    }
}

fn number(line: Option<&str>, separator: char, field: usize) -> f64 {
    line.and_then(|it| it.split(separator).nth(field)?.parse().ok()).unwrap_or(f64::NAN)
}

fn scrape(node: &Process) -> Option<String> {
    let mut socket = TcpStream::connect(node.http.as_ref().unwrap_or(&node.address)).ok()?;
    socket.set_read_timeout(Some(Duration::from_secs(5))).ok()?;
    socket.write_all(b"GET /metrics HTTP/1.0\r\nHost: localhost\r\n\r\n").ok()?;
    let mut text = String::new();
    socket.read_to_string(&mut text).ok().map(|_| text)
}
