//! The stamped steps of the rewind window, without their operations: enough to spell out a cut.

use hopcheck_model::{Change, Position, Seq, Step, SwitchId};

use crate::delta_list::{DeltaList, Split};
use crate::{Stamp, Timing};

/// One change. A step with none has one entry too.
#[derive(Clone, Copy, Debug)]
pub(super) struct Entry {
    pub position: Position,
    pub at_us: u64,
    /// The latest time in the log up to here, which unlike `at_us` never falls along the entries.
    pub frontier_us: u64,
    pub change: Option<(SwitchId, Seq)>,
    /// The switch's `seq` just before, which after a resync isn't one less.
    pub previous: Seq,
}

/// Each number but the switch and its `seq` differs little from the entry before.
type Row = [u64; 6];

impl From<Entry> for Row {
    fn from(Entry { position, at_us, frontier_us, change, previous }: Entry) -> Row {
        let (switch, seq) = change.map_or((0, 0), |(id, seq)| (u64::from(id.0) + 1, seq.0));
        [position.0, frontier_us, frontier_us - at_us, switch, seq, seq.wrapping_sub(previous.0)]
    }
}

impl From<Row> for Entry {
    fn from([position, frontier_us, behind_us, switch, seq, rise]: Row) -> Entry {
        Entry {
            position: Position(position),
            at_us: frontier_us - behind_us,
            frontier_us,
            change: switch.checked_sub(1).map(|it| (SwitchId(it as u32), Seq(seq))),
            previous: Seq(seq.wrapping_sub(rise)),
        }
    }
}

#[derive(Debug)]
pub(super) struct Timeline {
    entries: DeltaList<6>,
    /// The cut after the last step, stamped or not.
    seqs: Vec<Seq>,
}

impl Timeline {
    pub fn new(seqs: Vec<Seq>) -> Self {
        Self { entries: DeltaList::default(), seqs }
    }

    pub fn push(&mut self, position: Position, step: &Step, stamp: Option<Stamp>) {
        let changes = step.changes.iter().map(|change| Some((change.switch, change.seq)));
        for change in changes.chain(step.changes.is_empty().then_some(None)) {
            self.push_change(position, change, stamp);
        }
    }

    pub fn push_change(
        &mut self,
        position: Position,
        change: Option<(SwitchId, Seq)>,
        stamp: Option<Stamp>,
    ) {
        let previous = change.map_or(Seq(0), |(switch, seq)| self.set_seq(switch, seq));
        let Some(stamp) = stamp else { return self.entries.clear() };
        let (at_us, frontier_us) = (stamp.at_us, self.frontier_us().max(stamp.frontier_us()));
        self.entries.push(Entry { position, at_us, frontier_us, change, previous }.into());
    }

    /// Whether the change would skip numbers, if it came next.
    pub fn skips(&self, change: &Change) -> bool {
        change.seq > self.seqs.get(change.switch.index()).copied().unwrap_or_default().next()
    }

    /// The switches whose unreported states this step may stand for, if it came next. An untimed resync can't
    /// mark that span itself, and a switch's first change has none before it.
    pub fn resynced_past_states(&self, step: &Step, stamp: Stamp) -> Vec<SwitchId> {
        let has_past = |it: &Change| self.seqs.get(it.switch.index()).is_some_and(|it| it.0 > 0);
        let resyncs = step.changes.iter().filter(|it| it.may_skip() && it.time_us.is_none());
        resyncs
            .filter(|it| {
                has_past(it)
                    && (self.skips(it)
                        || matches!(stamp.timing, Timing::UntimedAfterGap | Timing::Held))
            })
            .map(|it| it.switch)
            .collect()
    }

    /// Whatever is dated past this time was so by mistake, and goes just after the steps before it.
    pub fn take_back(&mut self, time_us: u64) {
        let right = self.split(|it| it.frontier_us <= time_us).before;
        let time_us = right.map_or(0, |it| Entry::from(it).frontier_us);
        let redate = |it: Entry| Entry {
            at_us: it.at_us.min(time_us),
            frontier_us: it.frontier_us.min(time_us),
            ..it
        };
        self.entries = self.iter().map(redate).map(Row::from).collect();
    }

    /// Puts the steps of earlier leaders in front.
    pub fn prepend(&mut self, mut earlier: Timeline) {
        let least_us = earlier.frontier_us();
        for entry in self.iter() {
            earlier
                .entries
                .push(Entry { frontier_us: entry.frontier_us.max(least_us), ..entry }.into());
        }
        self.entries = earlier.entries;
    }

    /// Forgets the steps before `position` that no rewind to `time_us` would reach.
    pub fn trim(&mut self, time_us: u64, position: Position) {
        let is_old = |it: Entry| it.frontier_us < time_us && it.position < position;
        self.entries.trim(|&row| is_old(row.into()));
    }

    pub fn first_position(&self) -> Option<Position> {
        self.iter().next().map(|it| it.position)
    }

    /// No earlier step is at this time or after it.
    pub fn first_at(&self, time_us: u64) -> Position {
        let first = self.split(|it| it.frontier_us < time_us).after;
        first.map_or(Position(u64::MAX), |it| Entry::from(it).position)
    }

    /// A rewind to any later time goes back over fewer changes than this.
    pub fn time_before_last(&self, count: usize) -> Option<u64> {
        let Some(index) = count.checked_sub(1) else { return Some(u64::MAX) };
        self.entries.nth_back(index).map(|it| Entry::from(it).frontier_us)
    }

    pub fn frontier_us(&self) -> u64 {
        self.entries.last().map_or(0, |it| Entry::from(it).frontier_us)
    }

    /// The step's last change.
    pub fn get(&self, position: Position) -> Option<Entry> {
        let last = self.split(|it| it.position <= position).before;
        last.map(Entry::from).filter(|it| it.position == position)
    }

    /// The cut of the steps up to `through` that come no later than `last` in time order, less those
    /// `without` and their switches' later ones.
    pub fn cut(&self, through: Position, last: (u64, Position), without: &[Position]) -> Vec<Seq> {
        let mut seqs = self.seqs.clone();
        let first = without.iter().copied().fold(through.next(), Position::min);
        let may_be_lacked = |entry: &Entry| entry.position >= first || entry.frontier_us >= last.0;
        for entry in self.iter().rev().take_while(may_be_lacked) {
            if let Some((switch, _)) = entry.change
                && (entry.position > through
                    || (entry.at_us, entry.position) > last
                    || without.contains(&entry.position))
            {
                seqs[switch.index()] = entry.previous;
            }
        }
        seqs
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Entry> {
        self.entries.iter().map(Entry::from)
    }

    fn split(&self, is_early: impl Fn(Entry) -> bool) -> Split<6> {
        self.entries.split(|&row| is_early(row.into()))
    }

    fn set_seq(&mut self, switch: SwitchId, seq: Seq) -> Seq {
        if self.seqs.len() <= switch.index() {
            self.seqs.resize(switch.index() + 1, Seq(0));
        }
        std::mem::replace(&mut self.seqs[switch.index()], seq)
    }
}
