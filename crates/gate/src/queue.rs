//! The candidates that aren't being judged, by what they wait for.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hopcheck_model::{Position, Seq, SwitchId};
use hopcheck_order::{Sequencer, Wait};

use crate::candidate::Candidate;
use crate::numbering::Turns;
use crate::walks::is_worth_it;
use crate::{View, cycles};

/// How often those that wait for a blind switch are looked at.
const BLIND_CHECK_US: u64 = 10_000;
/// The pause between searches for cycles, and what each held change adds to it.
const CYCLE_SEARCH_US: u64 = 50_000;
const CYCLE_SEARCH_EACH_US: u64 = 100;

const FOLLOWERS: u64 = crate::round::LINE_STEPS as u64;

pub struct Queue<T> {
    /// For a round, in order of arrival.
    pub ready: VecDeque<Candidate<T>>,
    arrivals: u64,
    /// For another change, by its switch and `seq`.
    parked: BTreeMap<SwitchId, BTreeMap<Seq, Vec<Candidate<T>>>>,
    parked_count: usize,
    next_cycle_search_us: u64,
    /// For another attempt at the same `seq`, as a client makes that tries again at each deadline.
    /// They are readied one at a time, so they hold up nobody else.
    rivals: BTreeMap<(SwitchId, Seq), VecDeque<Candidate<T>>>,
    /// For a blind switch to be known again, or with none, for every stall to end or a turn to be
    /// walked. `blinded_seqs` has all their `seq`s.
    blinded: BTreeMap<Option<SwitchId>, Vec<Candidate<T>>>,
    blinded_seqs: BTreeSet<(SwitchId, Seq)>,
    next_blind_check_us: u64,
    /// For earlier unnumbered steps of their switches.
    turns: Turns<T>,
}

impl<T> Queue<T> {
    pub fn new() -> Self {
        Self {
            ready: VecDeque::new(),
            arrivals: 0,
            parked: BTreeMap::new(),
            parked_count: 0,
            next_cycle_search_us: 0,
            rivals: BTreeMap::new(),
            blinded: BTreeMap::new(),
            blinded_seqs: BTreeSet::new(),
            next_blind_check_us: 0,
            turns: Turns::new(),
        }
    }

    pub fn count_arrival(&mut self) -> u64 {
        self.arrivals += 1;
        self.arrivals
    }

    /// Takes one that has just come.
    pub fn push(&mut self, candidate: Candidate<T>) {
        match candidate.changes().first() {
            Some(first) if first.seq == Seq(0) => self.turns.push(candidate),
            _ => self.ready.push_back(candidate),
        }
    }

    /// Has these judged again before any others.
    pub fn put_back(&mut self, candidates: Vec<Candidate<T>>) {
        candidates.into_iter().rev().for_each(|candidate| self.ready.push_front(candidate));
    }

    /// Readies those whose wait may be over, and up to `walks` that wait to be walked. `is_judged`
    /// tells the `seq`s that a candidate outside
    /// the queue has.
    pub fn wake(
        &mut self,
        view: &View<T>,
        walks: usize,
        is_judged: impl Fn((SwitchId, Seq)) -> bool,
    ) {
        self.unblind(view, walks);
        self.unpark(view.sequencer);
        self.ready.extend(self.turns.take_due());
        // One attempt for each `seq` that is free again, and all for one that is used up.
        self.rivals.retain(|&(switch, seq), rivals| {
            let is_free =
                || !is_judged((switch, seq)) && !self.blinded_seqs.contains(&(switch, seq));
            let is_used = seq <= view.placed_seq(switch);
            self.ready
                .extend(rivals.drain(..if is_used { rivals.len() } else { is_free().into() }));
            !rivals.is_empty()
        });
    }

    pub fn park(&mut self, candidate: Candidate<T>, Wait { switch, seq }: Wait) {
        self.parked_count += 1;
        self.parked.entry(switch).or_default().entry(seq).or_default().push(candidate);
    }

    pub fn parked_count(&self) -> usize {
        self.parked_count
    }

    /// Each with the change that it waits for.
    pub fn parked(&self) -> impl Iterator<Item = (SwitchId, Seq, &Candidate<T>)> {
        self.parked.iter().flat_map(|(&switch, by_seq)| {
            by_seq.iter().flat_map(move |(&seq, all)| all.iter().map(move |it| (switch, seq, it)))
        })
    }

    pub fn take_parked(&mut self, is_taken: impl Fn(&Candidate<T>) -> bool) -> Vec<Candidate<T>> {
        let mut taken = Vec::new();
        self.parked.retain(|_, by_seq| {
            by_seq.retain(|_, candidates| {
                taken.extend(candidates.extract_if(.., |it| is_taken(it)));
                !candidates.is_empty()
            });
            !by_seq.is_empty()
        });
        self.parked_count -= taken.len();
        taken
    }

    /// A line's worth of those behind them are looked at again too, since the first may take the
    /// others along.
    pub fn unpark(&mut self, sequencer: &Sequencer<T>) {
        let mut woken = Vec::new();
        self.parked.retain(|&switch, by_seq| {
            let placed = sequencer.placed_seq(switch);
            if by_seq.first_key_value().is_some_and(|(seq, _)| *seq <= placed) {
                let near = by_seq.extract_if(..Seq(placed.0 + FOLLOWERS), |_, _| true);
                woken.extend(near.flat_map(|(_, candidates)| candidates));
            }
            !by_seq.is_empty()
        });
        self.parked_count -= woken.len();
        self.put_back(woken);
    }

    /// Takes out those that close a cycle of held changes. They are parked anew after each round, so
    /// this looks at all of them now and then, and not at each as it is parked.
    pub fn take_cycle_closers(&mut self, view: &View<T>) -> Vec<Candidate<T>> {
        if self.parked.is_empty() || view.now_us < self.next_cycle_search_us {
            return Vec::new();
        }
        let mut parked: Vec<_> = self.parked().map(|(_, _, it)| it).collect();
        parked.sort_unstable_by_key(|it| it.arrival);
        let steps: Vec<_> = parked.iter().map(|it| it.changes()).collect();
        let lines = steps.iter().map(|it| it.len()).sum::<usize>() + view.sequencer.held().count();
        let closing = cycles::closing(view.sequencer, &steps);
        let closing: Vec<_> = closing.into_iter().map(|index| parked[index].arrival).collect();
        self.next_cycle_search_us =
            view.now_us + CYCLE_SEARCH_US + CYCLE_SEARCH_EACH_US * lines as u64;
        self.take_parked(|it| closing.binary_search(&it.arrival).is_ok())
    }

    pub fn add_rival(&mut self, candidate: Candidate<T>, wanted: (SwitchId, Seq)) {
        self.rivals.entry(wanted).or_default().push_back(candidate);
    }

    /// Takes out the rivals that a verdict on the cut at `position` is as true of: they have the
    /// same step, and that cut has all that was placed before they came. So they can't pile up.
    pub fn take_alike(&mut self, judged: &Candidate<T>, position: Position) -> Vec<Candidate<T>> {
        let Some(wanted) = judged.seqs().next() else { return Vec::new() };
        let rivals = self.rivals.remove(&wanted).unwrap_or_default().into_iter();
        let (alike, others): (Vec<_>, _) =
            rivals.partition(|it| it.step == judged.step && it.came_at <= position);
        self.rivals.extend((!others.is_empty()).then(|| (wanted, others.into())));
        alike
    }

    pub fn wait_for_blind(&mut self, candidate: Candidate<T>, switch: Option<SwitchId>) {
        self.blinded_seqs.extend(candidate.seqs());
        self.blinded.entry(switch).or_default().push(candidate);
    }

    /// Whether a candidate with this `seq` waits for a blind switch.
    pub fn is_blinded(&self, seq: (SwitchId, Seq)) -> bool {
        self.blinded_seqs.contains(&seq)
    }

    fn unblind(&mut self, view: &View<T>, mut walks: usize) {
        if self.blinded.is_empty() || view.now_us < self.next_blind_check_us {
            return;
        }
        self.next_blind_check_us = view.now_us + BLIND_CHECK_US;
        let (spots, mut woken) = (view.spots(), Vec::new());
        self.blinded.retain(|&switch, all| {
            let is_over = |it: &mut Candidate<T>| match switch {
                Some(switch) => !spots.is_awaited(switch, it.asked, view.now_us),
                None if !spots.has_stall(it.asked, view.now_us) => true,
                None => {
                    let has_turn = walks > 0 && is_worth_it(&it.step, view.network);
                    walks -= usize::from(has_turn);
                    has_turn
                }
            };
            woken.extend(all.extract_if(.., is_over));
            !all.is_empty()
        });
        woken.iter().flat_map(Candidate::seqs).for_each(|seq| _ = self.blinded_seqs.remove(&seq));
        self.ready.extend(woken);
    }
}
