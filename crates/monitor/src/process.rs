//! What this process uses of the machine.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// This process's resident memory, or 0 where the system doesn't tell.
pub fn memory_bytes() -> u64 {
    let statm = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    let pages: u64 = statm.split(' ').nth(1).and_then(|it| it.parse().ok()).unwrap_or(0);
    pages * rustix::param::page_size() as u64
}

pub fn cpu_seconds() -> f64 {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default().as_secs_f64()
}

/// The time for which the machine's cores have been idle, and that in all. Zeros where the system
/// doesn't tell.
pub fn machine_ticks() -> [u64; 2] {
    let stat = std::fs::read_to_string("/proc/stat").unwrap_or_default();
    let fields = stat.split_whitespace().skip(1).take(8);
    let ticks: Vec<u64> = fields.filter_map(|it| it.parse().ok()).collect();
    // The fourth is idle, and the fifth idle while a disk is waited for.
    [ticks.iter().skip(3).take(2).sum(), ticks.iter().sum()]
}

/// The machine's memory, or the limit of this process's container if that is less.
pub fn machine_memory_bytes() -> Option<u64> {
    let read = |path| std::fs::read_to_string(path).ok();
    let kib: u64 = read("/proc/meminfo")?.split_whitespace().nth(1)?.parse().ok()?;
    let limits = ["/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"];
    let limits = limits.into_iter().filter_map(|path| read(path)?.trim().parse().ok());
    limits.chain([kib * 1024]).min()
}

static ALLOCATIONS: AtomicU64 = AtomicU64::new(0);

/// For the process's allocator to call. Threads report in lots, so that they seldom share a write.
#[inline]
pub fn count_allocation() {
    thread_local!(static UNREPORTED: Cell<u8> = const { Cell::new(0) });
    let (unreported, is_whole_lot) = UNREPORTED.get().overflowing_add(1);
    UNREPORTED.set(unreported);
    if is_whole_lot {
        ALLOCATIONS.fetch_add(1 << u8::BITS, Relaxed);
    }
}

pub fn allocations() -> u64 {
    ALLOCATIONS.load(Relaxed)
}
