//! Clients that watch every verdict of a wave.

use crate::commands::measure::drive::Answer;
use crate::commands::measure::waits::{Wait, Waits};
use futures::future::{join_all, select};
use hopcheck_client::{Client, Target, Watched};
use hopcheck_model::Position;
use hopcheck_workload::Event;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::runtime::Builder;
use tokio::sync::oneshot;

const WATCHERS_A_THREAD: usize = 75;
const SAMPLES: usize = 1000;
/// How long they get to catch up after the wave.
const PATIENCE: Duration = Duration::from_secs(10);

/// When a watcher had every verdict through a position.
struct Sighting {
    through: u64,
    at: Instant,
}

pub struct Watchers {
    sightings: Vec<Arc<Mutex<Vec<Sighting>>>>,
    _stops: Vec<oneshot::Sender<()>>,
}

impl Watchers {
    pub fn start(target: &Target, count: u16, from: Position) -> anyhow::Result<Watchers> {
        let sightings: Vec<Arc<_>> = (0..count).map(|_| Arc::default()).collect();
        let start_thread = |share: &[Arc<Mutex<_>>]| {
            let (share, target, (stop, stopped)) =
                (share.to_vec(), target.clone(), oneshot::channel());
            let runtime = Builder::new_current_thread().enable_all().build()?;
            std::thread::spawn(move || {
                let all = join_all(share.iter().map(|it| watch(&target, from, it)));
                runtime.block_on(select(all, stopped));
            });
            Ok(stop)
        };
        let stops = sightings.chunks(WATCHERS_A_THREAD).map(start_thread);
        Ok(Watchers { _stops: stops.collect::<anyhow::Result<_>>()?, sightings })
    }

    /// The waits of some changes, at every watcher.
    pub fn finish(self, start: Instant, events: &[Event], answers: &[Answer]) -> Waits {
        let placed = || {
            let sample = events.iter().zip(answers).step_by(events.len().div_ceil(SAMPLES).max(1));
            sample
                .filter(|it| !it.0.stalled)
                .filter_map(|(it, answer)| Some((it, answer.position?.0)))
        };
        let (last, ended) = (placed().map(|(_, position)| position).max(), Instant::now());
        let mut waits = Vec::new();
        for sightings in &self.sightings {
            while sightings.lock().last().map(|it| it.through) < last && ended.elapsed() < PATIENCE
            {
                std::thread::sleep(super::rig::POLL);
            }
            let sightings = sightings.lock();
            waits.extend(placed().map(|(event, position)| {
                let first = sightings.get(sightings.partition_point(|it| it.through < position));
                Wait::since(event, first.map(|it| (it.at - start).as_micros() as u64))
            }));
        }
        waits.into_iter().collect()
    }
}

/// If it fails, its later waits are endless.
async fn watch(target: &Target, from: Position, sightings: &Mutex<Vec<Sighting>>) {
    let note = |entries: Vec<Watched>| {
        let through = entries.iter().rev().find_map(|entry| match entry {
            Watched::Verdict(verdict) => verdict.position,
            Watched::Notice(_) | Watched::Settled(_) => None,
        });
        sightings.lock().extend(through.map(|it| Sighting { through: it.0, at: Instant::now() }));
        Ok(())
    };
    _ = Client::new(target).watch(Some(from), None, note).await;
}
