//! Holds the copies of steps that only later lines of their first submission have undone.
//!
//! Such a copy passes once each of those lines has come behind it, unaltered, and has passed itself.
//! Installing all that passed then ends in the tables as they are.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use hopcheck_messages::Attempt;
use hopcheck_model::{Seq, Step, SwitchId};

use crate::retries::Resent;
use crate::{KeyedLine, Sequel, Undoing};

/// How long a copy waits for a line that has undone it, after its submission's last copy. Its sender may be
/// waiting for the answer.
pub(crate) const SEQUEL_US: u64 = 2_000_000;

/// Copies that can be answered, each with what has undone it unless it passes.
type Settled<T> = Vec<(Resent<T>, Option<Undoing>)>;
/// The number of a doubted copy, and a line that it waits for.
type Wait = (u64, Sequel);

pub(crate) struct Doubts<T> {
    doubted: HashMap<u64, Doubted<T>>,
    next_number: u64,
    /// By their submission and the change that it has yet to send again, with the time until which they wait.
    awaited: BTreeMap<(u64, SwitchId, Seq), (u64, Vec<Wait>)>,
    /// The same time, for the submissions that have sent further copies.
    renewed: HashMap<u64, u64>,
    next_expiry_us: u64,
}

struct Doubted<T> {
    copy: Resent<T>,
    undoing: Undoing,
    /// How many of its sequels have yet to pass.
    open: usize,
    /// Those whose sequel it is.
    earlier: Vec<Wait>,
}

impl<T> Doubts<T> {
    pub fn new() -> Self {
        let (doubted, next_number, awaited, renewed, next_expiry_us) = Default::default();
        Self { doubted, next_number, awaited, renewed, next_expiry_us }
    }

    pub fn len(&self) -> usize {
        self.doubted.len()
    }

    /// Takes a copy that has been looked up.
    pub fn handle_copy(
        &mut self,
        copy: Resent<T>,
        undoing: Option<Undoing>,
        now_us: u64,
    ) -> Settled<T> {
        let line = KeyedLine::from(copy.origin);
        if !self.awaited.is_empty() {
            self.renewed.insert(line.key, now_us + SEQUEL_US);
        }
        let (mut earlier, mut failed) = (Vec::new(), Vec::new());
        for change in &copy.step.changes {
            let Some((_, waits)) = self.awaited.remove(&(line.key, change.switch, change.seq))
            else {
                continue;
            };
            let digest = change.ops_digest();
            for (number, sequel) in waits {
                let is_behind = |it: &Doubted<T>| {
                    sequel.was_ahead && copy.is_numbered || line.follows(it.copy.origin.into())
                };
                let fits =
                    digest == sequel.digest && self.doubted.get(&number).is_some_and(is_behind);
                if fits { &mut earlier } else { &mut failed }.push((number, sequel));
            }
        }
        let mut settled = self.end_waits(failed, false);
        match undoing {
            Some(undoing) if !undoing.sequels.is_empty() => {
                let (number, open) = (self.next_number, undoing.sequels.len());
                self.next_number += 1;
                for &it in &undoing.sequels {
                    let awaited = self.awaited.entry((line.key, it.switch, it.seq));
                    awaited.or_insert((now_us + SEQUEL_US, Vec::new())).1.push((number, it));
                }
                self.doubted.insert(number, Doubted { copy, undoing, open, earlier });
            }
            _ => {
                settled.extend(self.end_waits(earlier, undoing.is_none()));
                settled.push((copy, undoing));
            }
        }
        settled
    }

    /// Gives up on the lines that are overdue, unless they have `come` and have yet to be looked up.
    pub fn handle_time<'a>(
        &mut self,
        now_us: u64,
        come: impl Iterator<Item = (Attempt, &'a Step)>,
    ) -> Settled<T> {
        if self.awaited.is_empty() && self.renewed.is_empty() || now_us < self.next_expiry_us {
            return Vec::new();
        }
        self.next_expiry_us = now_us + SEQUEL_US / 20;
        let come: HashSet<_> = come
            .flat_map(|(origin, step)| {
                step.changes.iter().map(move |it| (origin.submission, it.switch, it.seq))
            })
            .collect();
        self.renewed.retain(|_, until_us| now_us < *until_us);
        let over = self.awaited.extract_if(.., |line, it| {
            it.0 <= now_us && !self.renewed.contains_key(&line.0) && !come.contains(line)
        });
        let failed = over.flat_map(|(_, (_, waits))| waits).collect();
        self.end_waits(failed, false)
    }

    /// A copy that this settles ends the waits for it in the same way.
    fn end_waits(&mut self, mut waits: Vec<Wait>, has_passed: bool) -> Settled<T> {
        let mut settled = Vec::new();
        while let Some((number, sequel)) = waits.pop() {
            let Some(doubted) = self.doubted.get_mut(&number) else { continue };
            doubted.open -= 1;
            if has_passed && doubted.open > 0 {
                continue;
            }
            let Doubted { copy, mut undoing, earlier, .. } =
                self.doubted.remove(&number).expect("it is there");
            if undoing.switch == sequel.switch {
                undoing.by = sequel.seq;
            }
            settled.push((copy, (!has_passed).then_some(undoing)));
            waits.extend(earlier);
        }
        settled.reverse();
        settled
    }
}
