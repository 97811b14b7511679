//! Tunes the allocator for processes whose queues swell and shrink with the load.

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::c_long;

use hopcheck_monitor::count_allocation;
use libmimalloc_sys::{mi_option_set_default, mi_option_t, mi_option_use_numa_nodes};
use mimalloc::MiMalloc;

/// The bindings have no name for `mi_option_purge_delay`, which comes just before this one.
const PURGE_DELAY: mi_option_t = mi_option_use_numa_nodes - 1;
const KEPT_MS: c_long = 300_000;

/// mimalloc, with a count for the node's metrics.
pub struct CountingAllocator;

#[expect(unsafe_code, reason = "an allocator can't be written without")]
// SAFETY: each call is passed on as it is, and counting allocates nothing.
unsafe impl GlobalAlloc for CountingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count_allocation();
        unsafe { MiMalloc.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count_allocation();
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        count_allocation();
        unsafe { MiMalloc.realloc(block, layout, new_size) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { MiMalloc.dealloc(block, layout) }
    }
}

/// Keeps freed memory for minutes, where the default is a second. A virtual machine passes what it
/// is given back on to its host, and a fresh huge page can then stop a thread for several
/// milliseconds. Every burst would begin with such stops, which make its queues need more pages still.
///
/// Call this before any thread is started. `MIMALLOC_PURGE_DELAY` overrides it.
pub fn keep_freed_memory() {
    #[expect(unsafe_code, reason = "the allocator has no safe way to set an option")]
    // SAFETY: it only writes a number into a table, which no other thread is reading.
    unsafe {
        mi_option_set_default(PURGE_DELAY, KEPT_MS);
    }
}

/// Turns huge pages off for this process. In a virtual machine, the first touch of one that the host
/// has yet to back takes up to 30 ms, and a process that grows meets several a second.
pub fn use_small_pages() {
    // A system that refuses is only slower.
    #[cfg(target_os = "linux")]
    let _ = nix::sys::prctl::set_thp_disable(true);
}

/// Gives back to the system what this thread has freed, so that resident memory is what is in use.
pub fn give_back_freed_memory() {
    #[expect(unsafe_code, reason = "the allocator has no safe way to collect")]
    // SAFETY: any thread may call it at any time, and it touches no block that is in use.
    unsafe {
        libmimalloc_sys::mi_collect(true);
    }
}

#[cfg(test)]
mod tests {
    /// An upgrade of the allocator could renumber its options.
    #[test]
    fn the_option_is_the_one_that_defaults_to_a_second() {
        #[expect(unsafe_code, reason = "the allocator has no safe way to read an option")]
        // SAFETY: no test of this crate sets an option.
        let value = unsafe { libmimalloc_sys::mi_option_get(super::PURGE_DELAY) };
        assert_eq!(value, 1000);
    }
}
