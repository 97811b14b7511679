//! The two threads that write files: one for segments, and one for checkpoints. A segment's steps
//! are first decoded and sorted on a thread of its own, so several can be at once.
//!
//! A write that fails, as on a full disk, is tried again until it works. Meanwhile the sealed
//! segments stay readable in memory, and once too many are waiting the machine waits too.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender, TryRecvError, bounded, select};
use hopcheck_model::{Position, Scope, Step, SwitchId};
use itertools::Itertools;

use crate::archive::{Archive, Present};
use crate::merge::merge;
use crate::pages::{Pages, encoded_records};
use crate::part::{Kind, Needs, Part, PartWriter, Summary, latest_setup};
use crate::run::{Run, Writes};
use crate::state::{Sealed, State};
use crate::store::Store;
use crate::terms::{Indexer, Sorted};
use crate::{Error, Ledger, Record, Settings, shelves};

/// The sealed segments that may wait, beside the one being written.
const BACKLOG: usize = 4;
/// No working disk takes this long over one segment.
const STALL: Duration = Duration::from_secs(10);
const SEGMENT_RETRY: Duration = Duration::from_millis(500);
/// Longer, since each try takes what room the disk has left, and nothing waits for a checkpoint.
const CHECKPOINT_RETRY: Duration = Duration::from_secs(10);
/// A repeat reads one block of these, so they are small.
const PLACINGS_PER_BLOCK: usize = 256;
const ALL: RangeInclusive<Position> = Position(0)..=Position(u64::MAX);

type Sorting = JoinHandle<Result<(Run, Sorted), Error>>;

pub(crate) struct Background {
    segments: Sender<(Arc<Sealed>, Sorting)>,
    /// Never sent on: dropping it stops the threads.
    running: Option<Sender<()>>,
    threads: Vec<JoinHandle<()>>,
    ledger: Ledger,
    /// Without threads, this writes each file at once.
    inline: Option<Worker>,
    trimmer: Worker,
}

impl Background {
    pub fn start(ledger: &Ledger, store: &Arc<Store>, is_inline: bool) -> Result<Self, Error> {
        let (segments, sealed) = bounded(BACKLOG);
        let (running, stop) = bounded(0);
        let (wake, woken) = bounded(1);
        let worker = Worker { ledger: ledger.clone(), store: store.clone(), stop };
        let (running, ledger) = (Some(running), ledger.clone());
        let trimmer = worker.clone();
        if is_inline {
            return Ok(Self {
                segments,
                running,
                threads: Vec::new(),
                ledger,
                inline: Some(worker),
                trimmer,
            });
        }
        let other = worker.clone();
        let thread = |name: &str| std::thread::Builder::new().name(name.into());
        let threads = vec![
            thread("ledger-segment").spawn(move || worker.write_segments(&sealed, &wake))?,
            thread("ledger-checkpoint").spawn(move || other.write_checkpoints(&woken))?,
        ];
        Ok(Self { segments, running, threads, ledger, inline: None, trimmer })
    }

    /// Applies retention, as the writing of each file does.
    pub fn trim(&self) {
        self.trimmer.publish(|_, _| {});
    }

    /// Waits only if the backlog is full.
    pub fn write(&self, sealed: Arc<Sealed>, writes: Writes) -> Result<(), Error> {
        if let Some(worker) = &self.inline {
            let sorted = sort(&sealed, writes, self.ledger.settings())?;
            worker.store_segment(&sealed, sorted).ok_or(Error::Interrupted)?;
            return match worker.store_checkpoint() {
                // The store has noted it.
                Ok(_) | Err(Error::Damaged { .. }) => Ok(()),
                Err(error) => Err(error),
            };
        }
        let (own, settings) = (sealed.clone(), *self.ledger.settings());
        let thread = std::thread::Builder::new().name("ledger-sort".into());
        let sorting = thread.spawn(move || sort(&own, writes, &settings))?;
        self.segments.send((sealed, sorting)).map_err(|_| Error::Interrupted)
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        self.running = None;
        for thread in self.threads.drain(..) {
            // A panic has been reported already.
            _ = thread.join();
        }
        self.ledger.state().sealed.iter().for_each(|sealed| sealed.file.settle(None));
    }
}

#[derive(Clone)]
struct Worker {
    ledger: Ledger,
    store: Arc<Store>,
    stop: Receiver<()>,
}

impl Worker {
    fn receive<T>(&self, from: &Receiver<T>) -> Option<T> {
        select! {
            recv(from) -> message => message.ok(),
            recv(self.stop) -> _ => None,
        }
    }

    /// Reports a failed write, waits, and says whether to try again.
    fn retry_after(&self, error: &Error, wait: Duration) -> bool {
        let Error::Io(error) = error else { return false };
        tracing::warn!(dir = %self.store.dir.display(), %error, "can't write the ledger; retrying");
        self.stop.recv_timeout(wait) == Err(RecvTimeoutError::Timeout)
    }

    fn write_segments(&self, queue: &Receiver<(Arc<Sealed>, Sorting)>, wake: &Sender<()>) {
        while let Some((sealed, sorting)) = self.receive(queue)
            && let Ok(Ok(sorted)) = sorting.join()
            && self.store_segment(&sealed, sorted).is_some()
        {
            _ = wake.try_send(());
        }
    }

    /// Returns `None` if it has given up.
    fn store_segment(&self, sealed: &Sealed, (run, terms): (Run, Sorted)) -> Option<()> {
        self.ledger.set_stuck_from(Some(Instant::now() + STALL));
        let part = loop {
            let written = self.write_segment(sealed, &run, &terms);
            self.ledger.set_stuck_from(written.is_err().then(Instant::now));
            match written {
                Ok(part) => break Some(part),
                Err(error) if self.retry_after(&error, SEGMENT_RETRY) => {}
                Err(_) => break None,
            }
        };
        self.ledger.set_stuck_from(None);
        let part = part?;
        self.publish(|archive, state| {
            archive.segments.push(part.clone());
            state.sealed.pop_front();
        });
        sealed.file.settle(Some(part));
        Some(())
    }

    fn write_segment(
        &self,
        sealed: &Sealed,
        run: &Run,
        terms: &Sorted,
    ) -> Result<Arc<Part>, Error> {
        let mut part = PartWriter::create(&self.store, sealed.summary.clone())?;
        part.write_setup(sealed.setup.as_ref())?;
        part.index.erasure = run.erasure.clone();
        run.named.iter().chain(&run.routes).try_for_each(|rules| part.write_rules(rules))?;

        part.index.cut_before = sealed.recent.cut_before.clone();
        let switches = (0..).map(SwitchId).zip(&sealed.recent.placings);
        let placings = switches.flat_map(|(id, placings)| placings.iter().map(move |it| (id, it)));
        for block in &placings.chunks(PLACINGS_PER_BLOCK) {
            let block: Vec<_> = block.collect();
            part.index.placings.push(((block[0].0, block[0].1.seq), part.file.write(&block)?));
            part.summary.changes += block.len() as u64;
        }

        for (stream, pages) in sealed.recent.pages.iter().enumerate() {
            for (span, page) in pages.meeting(&ALL) {
                part.index.pages[stream].push((span, part.file.write_bytes(&page)?));
                let whole = &mut part.summary.spans[stream];
                *whole = Some(whole.map_or(span, |whole| whole.join(span)));
            }
        }
        for (span, page) in sealed.recent.turned_down.meeting(&ALL) {
            part.index.turned_down.push((span, part.file.write_bytes(&page)?));
        }

        let runs_per_block = self.ledger.settings().runs_per_block();
        part.index.terms = terms.write(&mut part.file, runs_per_block)?;
        part.index.turned_down_terms = index(sealed.recent.records(true), |_| {})?
            .sort()
            .write(&mut part.file, runs_per_block)?;
        part.index.shelves = shelves::write(&sealed.recent.shelved, &mut part.file)?;
        part.finish()
    }

    fn write_checkpoints(&self, woken: &Receiver<()>) {
        loop {
            let going_on = match self.store_checkpoint() {
                Ok(was_due) => was_due || self.receive(woken).is_some(),
                Err(error) => self.retry_after(&error, CHECKPOINT_RETRY),
            };
            if !going_on {
                return;
            }
        }
    }

    /// Writes a checkpoint if one is due, and says whether it was. The shelves' filters share its
    /// thread, since nothing waits for those either.
    fn store_checkpoint(&self) -> Result<bool, Error> {
        self.ledger.renew_full_filters()?;
        let state = self.ledger.state();
        let due = state.checkpoint_is_due(self.ledger.settings());
        let Some(parts) = due.then(|| state.archive.latest_runs()) else { return Ok(false) };
        drop(state);
        let part = self.write_checkpoint(&parts)?;
        self.publish(|archive, _| archive.checkpoints.push(part));
        Ok(true)
    }

    fn write_checkpoint(&self, parts: &[Arc<Part>]) -> Result<Arc<Part>, Error> {
        let Summary { number, through, elapsed_us, .. } = parts[parts.len() - 1].summary;
        let kind = Kind::Checkpoint;
        let summary = Summary { kind, number, through, elapsed_us, ..Summary::default() };
        let mut part = PartWriter::create(&self.store, summary)?;
        part.write_setup(latest_setup(parts)?.as_ref())?;
        let scope = Scope::everything();
        let sources = parts.iter().map(|it| it.source(&Needs::of(&scope))).try_collect()?;
        let (mut named, mut routes) = merge(sources, scope.into());
        let settings = self.ledger.settings();
        while let Some(rules) = named.next_block(settings.block_bytes)? {
            part.write_rules(&rules)?;
        }
        while let Some(rules) = routes.next_block(settings.routes_block_bytes())? {
            if self.stop.try_recv() == Err(TryRecvError::Disconnected) {
                return Err(Error::Interrupted);
            }
            part.write_rules(&rules)?;
        }
        part.finish()
    }

    /// Adds a file to the archive, and applies retention.
    fn publish(&self, add: impl FnOnce(&mut Archive, &mut State)) {
        let mut state = self.ledger.state();
        let mut archive = Archive::clone(&state.archive);
        add(&mut archive, &mut state);
        let held_from = self.ledger.held_from();
        let present = Present {
            settled: state.head.settled(),
            held: held_from.into_iter().chain(state.head.reviewed_from()).min(),
            swept: state.head.value(crate::ledger::SWEPT, 1),
            elapsed_us: state.clock.elapsed_us,
            quiet_us: state.shelved_at_us.saturating_sub(state.clock.last_unix_us.unwrap_or(0)),
            has_no_attempts: state.turned_down == 0 && self.ledger.shelf_filters().is_empty(),
        };
        // This keeps the files until the lock is gone, since removing one can take long.
        let untrimmed = archive.clone();
        if held_from != Some(Position(0)) {
            archive.trim(&present, self.ledger.settings());
        }
        state.archive = Arc::new(archive);
        drop(state);
        drop(untrimmed);
    }
}

/// The steps are decoded again here, so that applying them costs no more for being searchable.
/// What a segment does to the tables, and its index. `writes` are those of its base, if it has one.
fn sort(sealed: &Sealed, mut writes: Writes, settings: &Settings) -> Result<(Run, Sorted), Error> {
    let write = |step: &Step| step.ops().for_each(|(switch, op)| writes.push(switch, op));
    let mut terms = index(sealed.recent.records(false), write)?;
    sealed.recent.results.iter().for_each(|&(at, outcome)| terms.add_result(at, outcome));
    Ok((writes.sort(settings), terms.sort()))
}

fn index(pages: &Pages, mut visit: impl FnMut(&Step)) -> Result<Indexer, Error> {
    let mut indexer = Indexer::default();
    for (_, page) in pages.meeting(&ALL) {
        for record in encoded_records(&page) {
            let (position, bytes) = record?;
            let record = Record::decode(bytes)?;
            visit(&record.step);
            indexer.add(position, record);
        }
    }
    Ok(indexer)
}
