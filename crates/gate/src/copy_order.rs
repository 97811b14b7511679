//! Puts the copies of a submission's numbered lines in `seq` order.
//!
//! A line that stood above its switch's lower `seq`s had its first answer after theirs. So must its copy,
//! or a sender that installs each line as it passes would end with the lower ones on top.

use std::collections::BTreeMap;

use foldhash::HashMap;
use hopcheck_model::{Seq, SwitchId};

use crate::Undoing;
use crate::doubts::SEQUEL_US;
use crate::retries::Resent;

/// A copy that has been looked up.
type Known<T> = (Resent<T>, Option<Undoing>);

pub(crate) struct CopyOrder<T> {
    submissions: HashMap<u64, Submission<T>>,
    waiting: usize,
}

struct Submission<T> {
    /// Its copies wait until then, since the lower ones may have had their answers long ago.
    until_us: u64,
    /// The highest `seq` that has gone on.
    released: HashMap<SwitchId, Seq>,
    waiting: BTreeMap<(SwitchId, Seq), Vec<Known<T>>>,
}

impl<T> CopyOrder<T> {
    pub fn new() -> Self {
        Self { submissions: HashMap::default(), waiting: 0 }
    }

    pub fn len(&self) -> usize {
        self.waiting
    }

    pub fn iter(&self) -> impl Iterator<Item = &Resent<T>> {
        self.submissions.values().flat_map(|it| it.waiting.values().flatten()).map(|it| &it.0)
    }

    /// Returns the copies that can go on. `was_ahead` if this one first came before the `seq` below it.
    pub fn handle_copy(&mut self, copy: Known<T>, was_ahead: bool, now_us: u64) -> Vec<Known<T>> {
        let Some((switch, mut seq)) = copy.0.numbered_line() else { return vec![copy] };
        let new =
            || Submission { until_us: 0, released: HashMap::default(), waiting: BTreeMap::new() };
        let own = self.submissions.entry(copy.0.origin.submission).or_insert_with(new);
        own.until_us = now_us + SEQUEL_US;
        let (below, released) =
            (Seq(seq.0.saturating_sub(1)), own.released.entry(switch).or_default());
        if was_ahead && *released < below || own.waiting.contains_key(&(switch, below)) {
            own.waiting.entry((switch, seq)).or_default().push(copy);
            self.waiting += 1;
            return Vec::new();
        }
        let mut ready = vec![copy];
        while let Some(next) = own.waiting.remove(&(switch, seq.next())) {
            (seq, self.waiting) = (seq.next(), self.waiting - next.len());
            ready.extend(next);
        }
        *released = seq.max(*released);
        ready
    }

    /// Returns the copies that wait no longer.
    pub fn handle_time(&mut self, now_us: u64) -> Vec<Known<T>> {
        let over = BTreeMap::from_iter(self.submissions.extract_if(|_, it| it.until_us <= now_us));
        let ready =
            Vec::from_iter(over.into_values().flat_map(|it| it.waiting.into_values().flatten()));
        self.waiting -= ready.len();
        ready
    }
}
