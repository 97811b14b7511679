//! The reports that one switch has made and the log lacks, in the order that they came.
//!
//! The switch is known again only when each has been paid for, by a change that is known to be that
//! report or a later one. Three things can show that: a `seq` that was still free, the same operations
//! under a later `seq`, or a resync. A resync pays for nothing that came after it.
//!
//! Two refused lines with the same `seq` and operations are taken to be one report.

use hopcheck_messages::Fingerprint;
use hopcheck_model::{Change, Seq};
use serde::{Deserialize, Serialize};

/// Past this many, neighbours are merged, and can no longer be paid for one by one.
const MOST_OWED: usize = 96;

/// This is a stored format.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Owed {
    /// With none, any change that comes may be an earlier one, unless its time shows otherwise.
    pub seq: Option<Seq>,
    /// No other change has had that `seq`, so the one that takes it is this report.
    pub is_gap: bool,
    pub fingerprint: Fingerprint,
    /// The switch's last `seq` that had come before it.
    pub after: Seq,
    /// The latest that it can have been installed, by the switches' clocks.
    pub arrived_us: i64,
    /// Its place among those that this leader has had. It takes a while to find that one clashes.
    #[serde(skip)]
    pub arrival: u64,
}

/// This is a stored format.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Debts(Vec<Owed>);

/// A change that has been given a position.
#[derive(Clone)]
pub struct Payment {
    pub seq: Seq,
    fingerprint: Fingerprint,
    is_an_agents_resync: bool,
    placed_us: u64,
}

impl Payment {
    pub fn of(change: &Change, placed_us: u64) -> Self {
        let is_an_agents_resync = change.may_skip() && change.is_an_agents_resync();
        Self {
            seq: change.seq,
            fingerprint: Fingerprint::of(change),
            is_an_agents_resync,
            placed_us,
        }
    }
}

impl Owed {
    /// One that has a used `seq`, and of which nothing else is known. Any later resync pays for it.
    pub fn opaque(seq: Seq, now_us: u64) -> Self {
        let (fingerprint, arrived_us) = (Fingerprint::default(), now_us as i64);
        Self { seq: Some(seq), is_gap: false, fingerprint, after: seq, arrived_us, arrival: 0 }
    }

    /// Stands for no report, and so has `seq` 0.
    pub fn resync_after(seq: Seq, now_us: u64) -> Self {
        Self { seq: Some(Seq(0)), ..Self::opaque(seq, now_us) }
    }

    pub fn is_a_report(&self) -> bool {
        self.seq != Some(Seq(0))
    }

    /// A time that is in the future is wrong, and mustn't stand in the way for ever.
    fn time_us(&self) -> i64 {
        self.fingerprint.time_us.map_or(self.arrived_us, |it| it.min(self.arrived_us))
    }

    fn has_the_ops_of(&self, change: &Payment) -> bool {
        self.fingerprint.digest == change.fingerprint.digest
    }

    /// Whether the change's time shows it to be later.
    fn is_older_than(&self, change: &Payment) -> bool {
        self.after < change.seq && change.fingerprint.time_us > Some(self.time_us())
    }

    /// For one that is no gap: whether the change is known not to be an earlier one.
    fn is_not_later_than(&self, change: &Payment) -> bool {
        let is_in_time = match (self.seq, change.fingerprint.time_us) {
            (Some(_), Some(time_us)) if self.fingerprint.time_us.is_some() => {
                time_us >= self.time_us()
            }
            (Some(_), _) => true,
            (None, Some(time_us)) if time_us == self.time_us() => self.has_the_ops_of(change),
            (None, time_us) => time_us > Some(self.time_us()),
        };
        is_in_time && self.after < change.seq && self.seq <= Some(change.seq)
    }

    /// Whether it would undo some of the change, if it were sent again behind that.
    fn is_overtaken_by(&self, change: &Payment) -> bool {
        !self.is_gap
            && (self.fingerprint.digest.is_some() || self.fingerprint.is_resync)
            && self.is_not_later_than(change)
            && self.fingerprint.overlaps(&change.fingerprint)
    }

    /// Another change has taken its `seq`, or will.
    fn lose_seq(&mut self) {
        if let Some(seq) = self.seq.filter(|_| std::mem::take(&mut self.is_gap)) {
            self.after = self.after.min(Seq(seq.0 - 1));
            self.seq.take_if(|_| self.fingerprint.is_resync && self.fingerprint.digest.is_none());
        }
    }

    /// The result may stand for several resyncs, so only a later time shows that one is none of them.
    fn merge(&mut self, next: Self) {
        let is_resync = self.fingerprint.is_resync || next.fingerprint.is_resync;
        let is_gap = self.is_gap && next.is_gap;
        let seq = self.seq.zip(next.seq).map(|(own, next)| own.max(next));
        *self = Self {
            seq: seq.filter(|_| is_gap || !is_resync),
            is_gap,
            fingerprint: Fingerprint { is_resync, ..Fingerprint::default() },
            after: self.after.max(next.after),
            arrived_us: self.time_us().max(next.time_us()),
            arrival: next.arrival,
        };
    }
}

impl Debts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Owed> {
        self.0.iter()
    }

    /// The highest `seq` that is free for its report.
    pub fn last_gap(&self) -> Option<Seq> {
        self.0.iter().filter(|it| it.is_gap).filter_map(|it| it.seq).max()
    }

    pub fn add(&mut self, new: Owed) {
        let is_copy = |it: &&mut Owed| {
            new.seq.is_some() && it.seq == new.seq && it.fingerprint == new.fingerprint
        };
        if let Some(known) = self.0.iter_mut().find(is_copy) {
            known.is_gap &= new.is_gap;
            known.after = known.after.max(new.after);
            known.arrived_us = known.arrived_us.max(new.arrived_us);
            return;
        }
        let place = self.0.iter().rposition(|it| it.arrival <= new.arrival);
        self.0.insert(place.map_or(0, |it| it + 1), new);
        if self.0.len() > MOST_OWED {
            // Gaps lose least, since the last can be filled only after the others.
            let loss = |pair: &[Owed]| match pair.iter().all(|it| it.is_gap) {
                true => 0,
                false => 1 + usize::from(pair.iter().any(|it| it.fingerprint.is_resync)),
            };
            let pairs = self.0.windows(2).map(loss).zip(0..);
            let (_, first) = pairs.min().expect("there are many");
            let next = self.0.remove(first + 1);
            self.0[first].merge(next);
        }
    }

    /// For a log that has these `seq`s, whether or not this list has been shown their changes.
    pub fn fill_through(&mut self, placed: Seq) {
        self.0.retain(|it| !it.is_gap || it.seq > Some(placed));
    }

    /// The switch's numbers have shifted, so the change that gets a gap's `seq` will be another.
    pub fn lose_seqs(&mut self) {
        self.0.iter_mut().for_each(Owed::lose_seq);
    }

    /// Takes in a placed change. Says whether it is taken for one of these reports, and not a new one.
    pub fn pay(&mut self, change: &Payment) -> bool {
        if self.are_all_tries_at(change) {
            self.0.clear();
            true
        } else if change.fingerprint.is_resync {
            self.pay_by_resync(change)
        } else {
            self.pay_by_report(change)
        }
    }

    /// Whether they all have the change's operations, with no `seq` between them. Even if they are
    /// several reports, one then leaves the tables as all would.
    fn are_all_tries_at(&self, change: &Payment) -> bool {
        let is_try =
            |it: &Owed| !it.is_gap && it.has_the_ops_of(change) && it.is_not_later_than(change);
        let adjoin = |a: &Owed, b: &Owed| b.seq == a.seq || b.seq == a.seq.map(Seq::next);
        !self.is_empty()
            && self.0.iter().all(is_try)
            && self.0.iter().is_sorted_by(|a, b| adjoin(a, b))
    }

    fn pay_by_report(&mut self, change: &Payment) -> bool {
        // It may be any report of which too little is known, under another `seq`.
        if self.0.iter().any(|it| !it.is_gap && it.fingerprint.digest.is_none()) {
            self.lose_seqs();
        }
        let own = self.0.iter().position(|it| match it.is_gap {
            true => it.seq == Some(change.seq),
            false => it.has_the_ops_of(change) && it.is_not_later_than(change),
        });
        // Its time may show that it is later than those behind the one that it looks like.
        let is_early = self.0.iter().enumerate().any(|(at, it)| {
            let is_earlier = own.is_none_or(|own| at < own || at > own && it.is_older_than(change));
            is_earlier && it.is_overtaken_by(change)
        });
        let paid = own.filter(|&it| !is_early || self.0[it].is_gap);
        if let Some(paid) = paid {
            self.note_resent(paid, change);
            self.0.remove(paid);
            // Other tries under its `seq` may have had other mistakes.
            self.fill_through(change.seq);
        } else if self.has_gap_through(change.seq) {
            self.lose_seqs();
        }
        // It has to come again, behind the report that it has overtaken.
        if is_early {
            let (fingerprint, arrival) =
                (change.fingerprint.clone(), self.0.last().map_or(0, |it| it.arrival));
            self.add(Owed { fingerprint, arrival, ..Owed::opaque(change.seq, change.placed_us) });
        }
        paid.is_some()
    }

    fn pay_by_resync(&mut self, resync: &Payment) -> bool {
        self.0.retain(|it| {
            !(it.is_older_than(resync) || resync.is_an_agents_resync && it.after < resync.seq)
        });
        // The first that it may be, or that is known to be later.
        let last = self.0.iter().position(|it| match (it.is_gap, it.fingerprint.digest) {
            (true, _) => it.seq >= Some(resync.seq),
            (false, Some(_)) => it.has_the_ops_of(resync),
            (false, None) => it.fingerprint.is_resync,
        });
        let own = last.filter(|&it| !self.0[it].is_gap || self.0[it].seq == Some(resync.seq));
        let own_seq = own.and_then(|it| self.0[it].seq);
        own.into_iter().for_each(|it| self.note_resent(it, resync));
        let mut places = 0..;
        self.0.retain(|it| {
            // Lines that have numbers may come in any order.
            let is_earlier = places.next() <= last.or(Some(usize::MAX))
                && own_seq.is_none_or(|own| it.seq <= Some(own));
            match it.is_gap {
                true => it.seq > Some(resync.seq),
                false => !(is_earlier && it.is_not_later_than(resync)),
            }
        });
        own.is_some()
    }

    /// A report that comes again under another `seq` pushes those behind it along.
    fn note_resent(&mut self, place: usize, change: &Payment) {
        let Owed { seq, is_gap, .. } = self.0[place];
        if !is_gap && (seq.is_some() || self.has_gap_through(change.seq)) {
            self.lose_seqs();
        }
    }

    fn has_gap_through(&self, seq: Seq) -> bool {
        self.0.iter().any(|it| it.is_gap && it.seq <= Some(seq))
    }
}
