//! Runs engines on several parts of large tables at once.

use hopcheck_ledger::Error;
use rayon::prelude::*;

/// For a thread that runs an engine, whose searches go as deep as paths are long.
pub const STACK_BYTES: usize = 64 << 20;
/// Each holds one part's tables.
const MOST_THREADS: usize = 8;

/// Works on each part, with at most one in `share` of the cores, or two of a few. The results are in the
/// parts' order.
pub fn side_by_side<P: Send, T: Send>(
    parts: &mut [P],
    share: usize,
    work: impl Fn(&mut P) -> Result<T, Error> + Sync,
) -> Result<Vec<T>, Error> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let threads = (cores / share).max(2).min(cores / 2).min(MOST_THREADS).min(parts.len());
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).stack_size(STACK_BYTES);
    match (threads > 1).then(|| pool.build().ok()).flatten() {
        Some(pool) => pool.install(|| parts.par_iter_mut().with_max_len(1).map(&work).collect()),
        None => parts.iter_mut().map(work).collect(),
    }
}
