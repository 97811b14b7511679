//! Applying entries. This touches only memory, so it never waits for a disk that is keeping up,
//! and goes on when a file is damaged.
//!
//! A segment holds either steps, or the network and a base: the tables at a position inside a
//! segment are rebuilt from its steps alone.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use bytes::Bytes;
use hopcheck_log::{Index, Machine, SnapshotWriter};
use hopcheck_model::{Outcome, Position, Scope, Seq, SwitchId, Targets};
use parking_lot::MutexGuard;

use crate::background::Background;
use crate::entry::{DecodedStep, EncodedSteps, Read};
use crate::pages::Stream;
use crate::part::Summary;
use crate::placings::Placing;
use crate::run::Writes;
use crate::shelf_filters::Filters;
use crate::state::{Awaited, Sealed, State};
use crate::store::Store;
use crate::{
    Base, Batch, Entry, Error, Ledger, Progress, Record, Senders, Settings, Setup, manifest,
};

/// The memory that an operation takes on its way to a file, beyond its bytes in the entry.
const OP_BYTES: usize = 40;
/// The same for a shelved value.
const SHELVED_BYTES: usize = 96;

/// The ledger's writing end, which the log drives.
pub struct LedgerMachine {
    ledger: Ledger,
    dir: PathBuf,
    restores: u64,
    /// Whether each file is written, and retention applied, before `apply` returns.
    is_inline: bool,
    /// `None` until a restore has worked.
    session: Option<Session>,
}

impl LedgerMachine {
    /// What outlasts a restart is the log's snapshot, which shares its files with this folder if
    /// they are on one file system.
    pub fn open(dir: &Path, settings: Settings) -> io::Result<Self> {
        hopcheck_net::create_private_folder(dir)?;
        // A simulation has one thread.
        let (ledger, is_inline) = (Ledger::new(settings), hopcheck_net::simulation::is_active());
        Ok(Self { ledger, dir: dir.to_owned(), restores: 0, is_inline, session: None })
    }

    /// One without threads, for seeded tests: what retention has dropped depends only on the entries.
    pub fn open_inline(dir: &Path, settings: Settings) -> io::Result<Self> {
        Ok(Self { is_inline: true, ..Self::open(dir, settings)? })
    }

    pub fn ledger(&self) -> Ledger {
        self.ledger.clone()
    }

    /// This waits for the first restore, since only then has the log locked the data folder and
    /// found it to be this node's. Until then the files may be a running node's.
    fn remove_earlier_runs(&self) -> io::Result<()> {
        for entry in fs::read_dir(&self.dir)? {
            let entry = entry?;
            if entry.file_name().to_str().is_some_and(|name| name.parse::<u64>().is_ok()) {
                fs::remove_dir_all(entry.path())?;
            }
        }
        Ok(())
    }

    /// For a snapshot of a release that didn't note them.
    fn find_tunnel_ends(&self) -> Result<(), Error> {
        let head = self.ledger.head();
        if head.targets.may_tunnel()
            || !matches!(head.base, Base::Done { .. }) && head.position == Position(0)
        {
            return Ok(());
        }
        let mut found = Targets::default();
        for rules in self.ledger.tables(&Scope::everything(), head.position)? {
            rules?.note_targets(&mut found);
        }
        self.ledger.state().head.targets.has_tunnel_end = found.has_tunnel_end;
        Ok(())
    }

    fn session(&mut self) -> Result<&mut Session, Error> {
        self.session.as_mut().ok_or(Error::Interrupted)
    }

    fn announce(&self, restored: bool) {
        let state = self.ledger.state();
        let (position, stored, notices) =
            (state.head.position, state.head.stored, state.head.notices);
        let (logged_us, settled) = (state.logged_us, state.head.settled());
        drop(state);
        self.ledger.progress_sender().send_if_modified(|progress| {
            let damaged = progress.damaged && !restored;
            let next = Progress { position, logged_us, stored, settled, notices, damaged };
            std::mem::replace(progress, next) != next
        });
    }
}

impl Machine for LedgerMachine {
    fn restore(&mut self, snapshot: Option<&Path>) -> io::Result<()> {
        self.session = None;
        if self.restores == 0 {
            self.remove_earlier_runs()?;
        }
        self.restores += 1;
        let dir = self.dir.join(self.restores.to_string());
        let store = Store::create(dir, self.ledger.progress_sender().clone())?;
        let state = snapshot.map(|snapshot| manifest::restore(snapshot, &store)).transpose()?;
        let (state, lacks_tunnel_ends) = state.unwrap_or_default();
        self.ledger.shelf_filters().replace(Filters::of(&state.archive.segments)?);
        let replaced = std::mem::replace(&mut *self.ledger.state(), state);
        drop(replaced);
        if lacks_tunnel_ends {
            self.find_tunnel_ends()?;
        }
        let position = self.ledger.state().head.position;
        let logged_us = self.ledger.logged_us(position)?;
        self.ledger.state().logged_us = logged_us;
        let background = Background::start(&self.ledger, &store, self.is_inline)?;
        let ledger = self.ledger.clone();
        self.session = Some(Session { ledger, store, background, open: Unsealed::default() });
        self.announce(true);
        Ok(())
    }

    fn apply(&mut self, _: Index, entry: Bytes) -> io::Result<()> {
        match Batch::open_entry(&entry) {
            Some((unix_us, senders, steps)) => {
                self.session()?.apply_batch(unix_us, &senders, steps, entry.len())?
            }
            None => self.session()?.apply(Entry::decode(&entry)?, entry.len())?,
        }
        self.announce(false);
        Ok(())
    }

    fn begin_term(&mut self) {
        self.ledger.state().clock.is_running = false;
    }

    fn is_in_use(&self) -> bool {
        self.ledger.reached().is_some()
    }

    fn snapshot(&mut self) -> io::Result<SnapshotWriter> {
        // The log's checksum of a new snapshot could pass off the damage as the truth.
        self.session()?.store.require_intact()?;
        // On a full disk no file can be written until this has freed some.
        self.session()?.background.trim();
        self.session()?.seal()?;
        let write = manifest::capture(&self.ledger.state());
        Ok(Box::new(|dir| Ok(write(dir)?)))
    }
}

/// What lasts from one restore to the next.
struct Session {
    ledger: Ledger,
    store: Arc<Store>,
    background: Background,
    open: Unsealed,
}

/// The part of the open segment that readers don't need.
#[derive(Default)]
struct Unsealed {
    /// Those of a base.
    writes: Writes,
    bytes: usize,
    has_base: bool,
    has_setup: bool,
}

impl Session {
    fn apply(&mut self, entry: Entry, bytes: usize) -> Result<(), Error> {
        let ledger = self.ledger.clone();
        let page_bytes = ledger.settings().block_bytes;
        let state = &mut ledger.state();
        let (open, head) = (&mut self.open, &mut state.head);
        let mut seal = false;
        match (entry, head.base) {
            (Entry::Start(network), _) if head.setup.is_none() => {
                head.setup = Some(Setup { network, intents: Arc::default(), since: Position(0) });
                (open.has_base, open.has_setup, seal) = (true, true, true);
            }
            (Entry::BaseIntents(intents), _) => {
                if let Some(setup) = head.setup.as_mut().filter(|_| head.position == Position(0)) {
                    setup.intents = intents;
                    (open.has_base, open.has_setup, seal) = (true, true, true);
                }
            }
            (Entry::BaseBegin { load }, _) if head.position == Position(0) => {
                head.base = Base::Loading { load, chunks: 0 };
                head.targets = Targets::default();
                (open.writes, open.has_base) = (Writes::from_empty_tables(), true);
            }
            (Entry::BaseRules(rules), Base::Loading { load, chunks }) => {
                head.base = Base::Loading { load, chunks: chunks + 1 };
                rules.note_targets(&mut head.targets);
                open.bytes += rules.len() * OP_BYTES;
                open.has_base = true;
                open.writes.append(rules);
            }
            (Entry::BaseDone, Base::Loading { load, .. }) => {
                head.base = Base::Done { load };
                (open.has_base, seal) = (true, true);
            }
            (Entry::Batch(_) | Entry::SentBatch(..), _) => {
                return Err(Error::bad_entry("its kind is spelled oddly"));
            }
            (Entry::Verdicts { through, exceptions }, _) => {
                state.store_verdicts(through, &exceptions, page_bytes)?;
            }
            (Entry::Notices(notices), _) => {
                notices.iter().for_each(|notice| state.store_notice(notice, page_bytes));
            }
            (Entry::TurnedDown(steps), _) => {
                steps.last().inspect(|it| state.clock.observe(it.unix_us));
                for record in steps.iter().map(Record::encode_turned_down) {
                    state.turned_down += 1;
                    let number = Position(state.turned_down);
                    state.open.turned_down.push_encoded(number, [&record, &[]], page_bytes);
                }
            }
            (Entry::Shelve { unix_us, shelf, values }, _) => {
                open.bytes += values.len() * SHELVED_BYTES;
                ledger.shelf_filters().extend(values.iter().map(|(id, _)| (shelf, *id)));
                state.open.shelved.extend(values.into_iter().map(|(id, it)| ((shelf, id), it)));
                state.shelved_at_us = unix_us;
            }
            (Entry::Together(entries), _) => {
                let share = bytes.div_ceil(entries.len().max(1));
                let apply_all = || entries.into_iter().try_for_each(|it| self.apply(it, share));
                return MutexGuard::unlocked(state, apply_all);
            }
            (Entry::Blob { name, value }, _) => {
                match value {
                    Some(value) => head.blobs.insert(name, value),
                    None => head.blobs.remove(&name),
                };
                return Ok(());
            }
            (
                Entry::Start(_) | Entry::BaseBegin { .. } | Entry::BaseRules(_) | Entry::BaseDone,
                _,
            ) => {
                return Ok(());
            }
        }
        self.grow(state, bytes, seal)
    }

    /// Commits wait for this, so it reads no more of a step than it must. What steps do to the
    /// tables is worked out when their segment is written.
    fn apply_batch(
        &mut self,
        unix_us: u64,
        senders: &Senders,
        mut steps: EncodedSteps,
        bytes: usize,
    ) -> Result<(), Error> {
        let ledger = self.ledger.clone();
        let is_loading = ledger.state().head.is_loading();
        if is_loading && !steps.is_empty() {
            self.apply(Entry::BaseDone, 1)?;
        }
        let state = &mut ledger.state();
        state.clock.observe(unix_us);
        let (mut senders, mut origin, mut encoded_for) = (senders.iter(), Vec::new(), None);
        while let Some(step) = steps.next()? {
            let sender = senders.next().flatten();
            if encoded_for.replace(sender) != Some(sender) {
                origin.clear();
                Record::encode_origin(&mut origin, unix_us, sender);
            }
            self.open.place(state, &step, &origin, ledger.settings().block_bytes)?;
            state.logged_us = Some(unix_us);
        }
        self.grow(state, bytes, false)
    }

    /// Counts an entry into the open segment, and seals that if it is full or `seal` says to.
    fn grow(
        &mut self,
        state: &mut MutexGuard<State>,
        bytes: usize,
        seal: bool,
    ) -> Result<(), Error> {
        self.open.bytes += bytes;
        if !seal && self.open.bytes < self.ledger.settings().segment_bytes {
            return Ok(());
        }
        // No reader may see a finished base that is still in the open segment.
        let (sealed, writes) = std::mem::take(&mut self.open).seal(state);
        MutexGuard::unlocked(state, || self.background.write(sealed, writes))
    }

    fn seal(&mut self) -> Result<(), Error> {
        if self.open.bytes == 0 {
            return Ok(());
        }
        let (sealed, writes) = std::mem::take(&mut self.open).seal(&mut self.ledger.state());
        self.background.write(sealed, writes)
    }
}

impl Unsealed {
    fn place(
        &mut self,
        state: &mut State,
        decoded: &DecodedStep,
        origin: &[u8],
        page_bytes: usize,
    ) -> Result<(), Error> {
        let DecodedStep { position, ref step, stamp, record } = *decoded;
        let broken = |what: &str| Error::BadEntry(format!("the step at {position} {what}"));
        if position <= state.head.position || position == Position(u64::MAX) {
            return Err(broken("is out of order"));
        }
        let setup = state.head.setup.as_mut().ok_or_else(|| broken("has no network"))?;
        if let Read::Whole(step) = step {
            setup.apply(position, step)?;
            self.has_setup |= setup.since == position;
            state.head.targets.note_followed(step.ops());
            state.head.targets.note(step.ops().map(|(_, op)| op));
        }
        let switches = setup.network.switch_slots();
        state.cut.resize(switches, Seq(0));
        state.open.placings.resize_with(switches, Vec::new);
        let mut note = |switch: SwitchId, seq, digest, ops: usize| {
            match state.cut.get_mut(switch.index()) {
                Some(latest) if *latest < seq => *latest = seq,
                _ => return Err(broken(&format!("can't give switch {switch} the seq {seq}"))),
            }
            state.open.placings[switch.index()].push(Placing { seq, position, digest });
            self.bytes += ops * OP_BYTES + size_of::<Placing>();
            Ok(())
        };
        match step {
            Read::Outline(it) => note(it.switch, it.seq, it.digest, it.routes.len())?,
            Read::Whole(step) => (step.changes.iter())
                .try_for_each(|it| note(it.switch, it.seq, it.ops_digest(), it.ops.len()))?,
        }
        state.open.pages[Stream::Steps as usize].push_encoded(
            position,
            [record, origin],
            page_bytes,
        );
        self.bytes += origin.len();
        if stamp.is_some_and(|it| it.unchecked) {
            state.open.results.push((position, Outcome::Unknown));
        }
        (state.head.position, state.head.last_stamp) = (position, stamp);
        Ok(())
    }

    fn seal(self, state: &mut State) -> (Arc<Sealed>, Writes) {
        state.last_segment += 1;
        let summary = Summary {
            number: state.last_segment,
            through: state.head.position,
            elapsed_us: state.clock.elapsed_us,
            ..Summary::default()
        };
        let setup = state.head.setup.clone().filter(|_| self.has_setup);
        let (recent, has_base) = (state.reopen(), self.has_base);
        let sealed =
            Arc::new(Sealed { recent, summary, setup, has_base, file: Awaited::default() });
        state.sealed.push_back(sealed.clone());
        (sealed, self.writes)
    }
}
