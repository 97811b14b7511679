//! Keeps count of the memory that an engine's live snapshots hold.
//!
//! A snapshot holds the old copies of the pages that were written between it and the next one. That is
//! estimated from the operations and the proof's long lists, so it doesn't depend on the allocator, and it
//! is never more than all of the tables.

use std::collections::BTreeMap;
use std::sync::Arc;

use hopcheck_model::Step;
use parking_lot::Mutex;

use crate::Engine;
use crate::store::{Dest, Plane};
use crate::walk::Walker;

/// These were measured on `larkspur`: see journal/snapshots.md.
const BYTES_PER_SNAPSHOT: usize = 40 << 10;
const BYTES_PER_OPERATION: usize = 11 << 10;
const BYTES_PER_RULE: usize = 48;

/// An engine's side of the count.
#[derive(Default)]
pub(crate) struct Snapshots(Arc<Mutex<Live>>);

/// A snapshot's side, which ends with it.
pub(crate) struct Lease {
    live: Arc<Mutex<Live>>,
    number: u64,
}

#[derive(Default)]
struct Live {
    /// By their numbers, the bytes of pages that each holds and no later one does.
    held: BTreeMap<u64, usize>,
    all_held: usize,
    taken: u64,
    table_bytes: usize,
    /// The prefixes whose marks have made suspects on a snapshot. The engine may prove them afresh.
    doubts: Vec<Dest>,
}

impl Live {
    /// Adds to what the last snapshot before a number holds.
    fn hold(&mut self, before: u64, bytes: usize) {
        if let Some((_, held)) = self.held.range_mut(..before).next_back() {
            let more = bytes.min(self.table_bytes.saturating_sub(*held));
            *held += more;
            self.all_held += more;
        }
    }

    fn bytes(&self) -> usize {
        self.all_held + self.held.len() * BYTES_PER_SNAPSHOT
    }
}

impl Snapshots {
    pub fn lease(&self, plane: &Plane) -> Lease {
        let mut live = self.0.lock();
        let number = live.taken;
        live.taken += 1;
        live.held.insert(number, 0);
        live.table_bytes = plane.size() * BYTES_PER_RULE;
        Lease { live: self.0.clone(), number }
    }

    /// Call it once a step is open.
    pub fn note_step(&self, plane: &mut Plane, step: &Step) {
        let mut live = self.0.lock();
        let operations = step.ops().count().max(plane.tables.delta.routes.len());
        let copied = plane.proof.as_mut().map_or(0, |it| it.take_copied_bytes());
        live.hold(u64::MAX, operations * BYTES_PER_OPERATION + copied);
        if let Some(proof) = plane.proof.as_ref().filter(|_| !live.doubts.is_empty()) {
            proof.share_doubts(&plane.tables, &std::mem::take(&mut live.doubts));
        }
    }
}

impl Lease {
    /// Call it once the snapshot's suspects have been named.
    pub fn report_doubts(&self, plane: &Plane) {
        let doubts = plane.proof.as_ref().map(|it| it.doubts(&plane.tables));
        self.live.lock().doubts.extend(doubts.into_iter().flatten());
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let mut live = self.live.lock();
        let held = live.held.remove(&self.number).expect("it was counted when it was taken");
        live.all_held -= held;
        live.hold(self.number, held);
    }
}

impl Engine {
    /// A copy that takes microseconds, since the two share all that neither has written since. Either
    /// may take further steps, on any thread.
    pub fn snapshot(&self) -> Engine {
        Engine { _lease: Some(self.snapshots.lease(&self.plane)), ..self.fork() }
    }

    /// A snapshot that is to go its own way, and so takes none of this engine's room for snapshots.
    pub fn fork(&self) -> Engine {
        let plane = self.plane.snapshot();
        let mut walker = Walker::new(&plane.budget);
        walker.stirred = self.walker.stirred;
        Engine { plane, walker, snapshots: Snapshots::default(), _lease: None }
    }

    /// About how much memory its live snapshots and deferred steps hold, beyond its own.
    pub fn snapshot_bytes(&self) -> usize {
        self.snapshots.0.lock().bytes()
    }

    /// If not, some of those should be given up.
    pub fn has_room_for_snapshots(&self) -> bool {
        let live = self.snapshots.0.lock();
        live.bytes() <= self.plane.settings.snapshot_bytes + 2 * live.table_bytes
    }
}
