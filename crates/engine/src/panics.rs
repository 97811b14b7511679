//! Keeps a panic from spreading. Every engine is given the same steps, so one that stopped its process
//! would stop them all, and again after each restart.
//!
//! Nothing that a panic has unwound through is used again: whoever [contains](contain) one drops the engine,
//! and makes another. The process remembers the step, which its engines then take without their proofs, and
//! give no verdict on.

use std::cell::Cell;
use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use hopcheck_model::Step;
use parking_lot::RwLock;

/// Why a question has no answer.
pub const PANICKED: &str = "the engine met a bug of its own; the node's log has the details";
const MOST_FATAL_STEPS: usize = 4096;

static CONTAINED: AtomicU64 = AtomicU64::new(0);
static FATAL_STEPS: RwLock<VecDeque<Step>> = RwLock::new(VecDeque::new());

thread_local! {
    static IS_CONTAINING: Cell<bool> = const { Cell::new(false) };
}

/// `None` if the work panics. All that it could write to must then be dropped.
pub fn contain<T>(work: impl FnOnce() -> T) -> Option<T> {
    let outer = IS_CONTAINING.replace(true);
    let done = catch_unwind(AssertUnwindSafe(work));
    IS_CONTAINING.set(outer);
    done.inspect_err(|_| _ = CONTAINED.fetch_add(1, Relaxed)).ok()
}

/// In this process, since it started.
pub fn contained_panics() -> u64 {
    CONTAINED.load(Relaxed)
}

/// From now on, any other panic stops the process at once.
pub fn abort_on_other_panics() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        if !IS_CONTAINING.get() {
            std::process::abort();
        }
    }));
}

/// Whether an engine of this process has panicked in that step.
pub(crate) fn was_fatal(step: &Step) -> bool {
    contained_panics() > 0 && FATAL_STEPS.read().contains(step)
}

/// Remembers its step, if a panic unwinds through it.
pub(crate) struct InStep<'a>(pub &'a Step);

impl Drop for InStep<'_> {
    fn drop(&mut self) {
        // Audits open an empty step.
        if std::thread::panicking() && IS_CONTAINING.get() && *self.0 != Step::default() {
            let mut steps = FATAL_STEPS.write();
            if !steps.contains(self.0) {
                steps.truncate(MOST_FATAL_STEPS - 1);
                steps.push_front(self.0.clone());
            }
        }
    }
}

/// Lets tests make a debug build panic, by a filter with one of these ids. A release build has none of it.
pub(crate) mod planted {
    use hopcheck_tables::Tables;

    pub const IN_UPKEEP: &str = "planted-panic-in-upkeep";
    pub const IN_JUDGING: &str = "planted-panic-in-judging";
    pub const IN_PROVING: &str = "planted-panic-in-proving";
    pub const IN_AUDITS: &str = "planted-panic-in-audits";

    /// If the open step adds that filter.
    #[inline]
    pub fn in_step(tables: &Tables, id: &str) {
        let mut added = tables.delta.filters.iter().filter(|it| it.came);
        debug_assert!(
            added.all(|it| &*tables.switch(it.switch).filters.entry(it.slot).id != id),
            "{id}"
        );
    }

    /// If any switch has it.
    #[inline]
    pub fn in_tables(tables: &Tables, id: &str) {
        debug_assert!(
            tables.switch_ids().all(|it| tables.switch(it).filters.find(id).is_none()),
            "{id}"
        );
    }
}
