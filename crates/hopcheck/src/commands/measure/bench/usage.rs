//! The CPU and memory of processes, as the operating system counts them.

use crate::commands::measure::local::Process;
use serde::Serialize;
use std::time::Instant;
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

#[derive(Clone, Serialize)]
pub struct Usage {
    pub name: String,
    pub role: String,
    /// How many cores it kept busy, on average.
    pub cores: f64,
    /// Resident, at the end.
    pub memory_bytes: u64,
}

pub struct Meter {
    since: Instant,
    /// Each with its CPU time at the start, in milliseconds.
    processes: Vec<(Process, u64)>,
}

impl Meter {
    /// Measures this process too, which plays the switches.
    pub fn start(nodes: &[Process]) -> Meter {
        let own = Process {
            name: "(the switches)".into(),
            role: "load".into(),
            pid: std::process::id(),
            ..Process::default()
        };
        let all = nodes.iter().cloned().chain([own]);
        let processes = all.filter_map(|it| sample(it.pid).map(|(cpu_ms, _)| (it, cpu_ms)));
        Meter { processes: processes.collect(), since: Instant::now() }
    }

    /// Leaves out the processes that have ended.
    pub fn read(self) -> Vec<Usage> {
        let elapsed_ms = self.since.elapsed().as_secs_f64() * 1000.0;
        let usage = |(Process { name, role, pid, .. }, before_ms): (Process, u64)| {
            let (cpu_ms, memory_bytes) = sample(pid)?;
            let cores = cpu_ms.saturating_sub(before_ms) as f64 / elapsed_ms;
            Some(Usage { name, role, cores, memory_bytes })
        };
        self.processes.into_iter().filter_map(usage).collect()
    }
}

pub fn resident_bytes() -> u64 {
    sample(std::process::id()).map_or(0, |(_, bytes)| bytes)
}

/// Resident memory, without what making or parsing a workload has left behind.
pub fn kept_bytes() -> u64 {
    rayon::broadcast(|_| crate::allocator::give_back_freed_memory());
    crate::allocator::give_back_freed_memory();
    resident_bytes()
}

fn sample(pid: u32) -> Option<(u64, u64)> {
    let (pid, mut system) = (Pid::from_u32(pid), System::new());
    let wanted = ProcessRefreshKind::nothing().with_cpu().with_memory().without_tasks();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), true, wanted);
    system.process(pid).map(|process| (process.accumulated_cpu_time(), process.memory()))
}
