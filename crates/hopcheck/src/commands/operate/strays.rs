//! The nodes of a folder that aren't children of its `up`: started again from their `command`, or
//! left by an `up` that was killed. They hold the ports and the data that the next `up` needs.

use anyhow::ensure;
use std::ffi::OsStr;
use std::path::PathBuf;
use std::time::{Duration, Instant};
use sysinfo::{Pid, ProcessRefreshKind, ProcessStatus, ProcessesToUpdate, System, UpdateKind};

const POLL: Duration = Duration::from_millis(10);
const PATIENCE: Duration = Duration::from_secs(30);

/// Kills the processes whose command is a program, these arguments and a name, and waits until they
/// are gone. The caller holds the lock on the folder that the arguments name.
pub async fn kill_all(arguments: &[PathBuf]) -> anyhow::Result<()> {
    let mut system = System::new();
    let commands = ProcessRefreshKind::nothing().without_tasks().with_cmd(UpdateKind::Always);
    system.refresh_processes_specifics(ProcessesToUpdate::All, true, commands);
    let strays = system.processes().values().filter(|process| {
        matches!(process.cmd(), [_, given @ .., _] if given.iter().eq(arguments.iter().map(OsStr::new)))
    });
    let killed: Vec<Pid> = strays.filter(|it| it.kill()).map(|it| it.pid()).collect();
    let start = Instant::now();
    for pid in killed {
        while is_running(pid) {
            ensure!(
                start.elapsed() < PATIENCE,
                "a node with pid {pid} was killed but hasn't ended"
            );
            tokio::time::sleep(POLL).await;
        }
    }
    Ok(())
}

/// A process shows as a zombie once its first thread has ended, while the others hold its sockets.
fn is_running(pid: Pid) -> bool {
    let (mut system, tasks) = (System::new(), ProcessRefreshKind::nothing().with_tasks());
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), true, tasks);
    system.process(pid).is_some_and(|process| {
        process.status() != ProcessStatus::Zombie
            || process.tasks().is_some_and(|tasks| tasks.iter().any(|&task| task != pid))
    })
}
