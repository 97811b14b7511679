//! Whether holding a change would make held changes wait for each other.
//!
//! Behind a gap, an exact search would read every held change for each that arrives. So two rough
//! ones go first, which take no notice of gaps or resyncs, and so can only rule a cycle out.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hopcheck_model::{Change, Seq, SwitchId};

use super::{Holds, afters};

/// For each other switch, the held changes of one switch that wait for more of it than any before
/// them, with the `seq` that they wait for. Some may since have gone.
#[derive(Debug, Default)]
pub(super) struct Awaited(BTreeMap<SwitchId, BTreeMap<Seq, Seq>>);

impl Awaited {
    pub fn add(&mut self, seq: Seq, other: SwitchId, awaited: Seq) {
        let rises = self.0.entry(other).or_default();
        if rises.range(..=seq).next_back().is_none_or(|(_, &most)| most < awaited) {
            while let Some((&later, _)) = rises.range(seq..).next().filter(|it| *it.1 <= awaited) {
                rises.remove(&later);
            }
            rises.insert(seq, awaited);
        }
    }

    pub fn forget_met(&mut self, other: SwitchId, placed: Seq) {
        let Some(rises) = self.0.get_mut(&other) else { return };
        while let Some(first) = rises.first_entry().filter(|first| *first.get() <= placed) {
            first.remove();
        }
    }

    /// The most that the changes up to `seq` wait for, of each switch.
    fn up_to(&self, seq: Seq) -> impl Iterator<Item = (SwitchId, Seq)> {
        let most = move |rises: &BTreeMap<Seq, Seq>| Some(*rises.range(..=seq).next_back()?.1);
        self.0.iter().filter_map(move |(&other, rises)| Some((other, most(rises)?)))
    }
}

impl<T> Holds<T> {
    pub(super) fn closes_cycle(&self, change: &Change) -> bool {
        self.may_close_cycle(change) && self.leads_back(change)
    }

    /// A cycle shows in both directions, so the search that ends first decides.
    fn may_close_cycle(&self, change: &Change) -> bool {
        let Some(own) = self.lanes.get(change.switch.index()) else { return false };
        // A cycle comes back to this switch through some `after`.
        if own.waiters.range((change.seq, SwitchId(0), Seq(0))..).next().is_none() {
            return false;
        }
        let next: BTreeSet<_> = afters(change).chain([(change.switch, change.seq)]).collect();
        let is_next = |it: (SwitchId, Seq)| next.range(it..).next().is_some_and(|at| at.0 == it.0);
        let is_back = |(switch, seq)| switch == change.switch && seq >= change.seq;
        let mut both = self.ahead(change).zip(self.behind(change));
        both.any(|(ahead, behind)| is_back(ahead) || is_next(behind))
    }

    /// What this change may wait for. It goes a switch at a time, however many changes each holds.
    fn ahead(&self, change: &Change) -> impl Iterator<Item = (SwitchId, Seq)> {
        let up_to = |switch: SwitchId, seq| {
            self.lanes.get(switch.index()).into_iter().flat_map(move |it| it.awaited.up_to(seq))
        };
        let mut highest = BTreeMap::new();
        let mut unread: VecDeque<_> =
            afters(change).chain(up_to(change.switch, change.seq)).collect();
        std::iter::from_fn(move || {
            let (switch, seq) = unread.pop_front()?;
            if highest.get(&switch) < Some(&seq) {
                highest.insert(switch, seq);
                unread.extend(up_to(switch, seq));
            }
            Some((switch, seq))
        })
    }

    /// The held changes whose `after` may lead back to this one.
    fn behind(&self, change: &Change) -> impl Iterator<Item = (SwitchId, Seq)> {
        let (mut lowest, mut unread) = (BTreeMap::new(), Vec::new());
        let mut last = (change.switch, change.seq);
        std::iter::from_fn(move || {
            let (switch, seq) = last;
            let read_from = lowest.entry(switch).or_insert(Seq(u64::MAX));
            if seq < *read_from {
                let first_at = |seq| (seq, SwitchId(0), Seq(0));
                let range = first_at(seq)..first_at(std::mem::replace(read_from, seq));
                unread.push(self.lanes[switch.index()].waiters.range(range));
            }
            loop {
                if let Some(&(_, switch, seq)) = unread.last_mut()?.next() {
                    last = (switch, seq);
                    return Some(last);
                }
                unread.pop();
            }
        })
    }

    /// Searches from what `change` waits for, for a held change that waits for it.
    fn leads_back(&self, change: &Change) -> bool {
        let mut awaited: Vec<_> = afters(change).collect();
        if !change.may_skip() {
            let previous = self.lanes[change.switch.index()].queue.range(..change.seq).next_back();
            awaited.extend(previous.map(|(&seq, _)| (change.switch, seq)));
        }
        let mut followed = BTreeSet::new();
        while let Some((switch, seq)) = awaited.pop() {
            if (switch, seq) == (change.switch, change.seq) {
                return true;
            }
            let Some(lane) =
                self.lanes.get(switch.index()).filter(|lane| lane.queue.contains_key(&seq))
            else {
                continue;
            };
            let lowest = lane.waits_down_to(seq);
            if switch == change.switch && (lowest..seq).contains(&change.seq) {
                return true;
            }
            // Those below one that has been followed were followed with it.
            for &dependent in lane.dependent.range(lowest..=seq).rev() {
                if !followed.insert((switch, dependent)) {
                    break;
                }
                awaited.extend(afters(&lane.queue[&dependent].change));
            }
        }
        false
    }
}
