//! Runs `hopcheck bench` in a process of its own, within limits on time and memory.

use crate::output::Exit;
use nix::sys::signal::{Signal, kill};
use serde_json::{Map, Value};
use std::ffi::OsStr;
use std::io::{Read, Seek};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

const POLL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
pub struct RunLimits {
    pub time: Duration,
    pub memory_bytes: u64,
}

pub struct Run {
    /// What it had printed, by the name of each part.
    pub parts: Value,
    pub exit: Exit,
    /// Why it didn't finish.
    pub ended: Option<String>,
}

pub fn bench<'a>(
    source: &OsStr,
    flags: impl Iterator<Item = &'a str>,
    limits: RunLimits,
) -> anyhow::Result<Run> {
    let [mut stdout, mut stderr] = [tempfile::tempfile()?, tempfile::tempfile()?];
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["bench", "--json"]).arg(source).args(flags).stdin(Stdio::null());
    let mut child = command.stdout(stdout.try_clone()?).stderr(stderr.try_clone()?).spawn()?;
    let (start, mut system, mut limit) = (Instant::now(), System::new(), None);
    let status = loop {
        if let Some(status) = child.try_wait()? {
            break status;
        }
        if start.elapsed() > limits.time {
            limit = Some("the limit on time");
        } else if family_bytes(&mut system, Pid::from_u32(child.id())) > limits.memory_bytes {
            limit = Some("the limit on memory");
        }
        if limit.is_some() {
            // It stops its cluster and removes its folder.
            kill(nix::unistd::Pid::from_raw(child.id().cast_signed()), Signal::SIGTERM)?;
            break child.wait()?;
        }
        std::thread::sleep(POLL);
    };
    let [printed, complaint] = [&mut stdout, &mut stderr].map(|file| {
        let mut text = String::new();
        file.rewind().and_then(|()| file.read_to_string(&mut text)).map(|_| text)
    });
    let printed = printed?;
    let lines = printed.lines().filter_map(|line| serde_json::from_str::<Map<_, _>>(line).ok());
    let parts = Value::Object(lines.flatten().collect());
    let exit = if limit.is_some() { Exit::Unknown } else { exit_of(status.code()) };
    let complaint = complaint?;
    let failure = || {
        let said =
            complaint.lines().find(|it| it.starts_with("error")).or(complaint.lines().last());
        said.map_or_else(|| status.to_string(), str::to_owned)
    };
    let ended = limit.map(str::to_owned).or_else(|| (exit == Exit::Failure).then(failure));
    Ok(Run { parts, exit, ended })
}

fn exit_of(code: Option<i32>) -> Exit {
    match code {
        Some(0) => Exit::default(),
        Some(3) => Exit::Unknown,
        _ => Exit::Failure,
    }
}

pub fn free_bytes() -> u64 {
    let mut system = System::new();
    system.refresh_memory();
    system.available_memory()
}

/// The resident memory of a process and its descendants.
fn family_bytes(system: &mut System, root: Pid) -> u64 {
    let wanted = ProcessRefreshKind::nothing().with_memory().without_tasks();
    system.refresh_processes_specifics(ProcessesToUpdate::All, true, wanted);
    let descends = |pid: Pid| {
        std::iter::successors(Some(pid), |&it| system.process(it)?.parent()).any(|it| it == root)
    };
    system.processes().iter().filter(|it| descends(*it.0)).map(|it| it.1.memory()).sum()
}
