//! The fewest rounds for a small part: a breadth-first search over its subsets, as bit masks.

use crate::Round;
use crate::relations::Relations;
use crate::script::passes;
use crate::trial::Trial;
use std::collections::VecDeque;

/// A part of n changes takes up to n * 2^(n-1) judgements: 1,024 for 8, and 24,576 for 12.
pub fn is_affordable(relations: &Relations, part: &[usize]) -> bool {
    let broad = part.iter().any(|&change| relations.touches_everything(change));
    part.len() <= if broad { 8 } else { 12 }
}

/// `None` if no order is safe.
pub fn fewest_rounds(trial: &mut Trial, part: &[usize]) -> Option<Vec<Round>> {
    let all = (1usize << part.len()) - 1;
    let mut steps = Steps { trial, part, passing: vec![None; all + 1] };
    let mut came_from = vec![None; all + 1];
    let mut queue = VecDeque::from([0]);
    let mut is_round = vec![true; all + 1];
    while came_from[all].is_none() {
        let done = queue.pop_front()?;
        let open = steps.passing(done);
        // Any order of a round is safe if, whichever change is last, the rest and then it are.
        // Subsets come in rising order, so each is decided after its own subsets.
        let mut round = 0;
        while round != open {
            round = round.wrapping_sub(open) & open;
            is_round[round] = places(round).all(|last| {
                let rest = round & !(1 << last);
                is_round[rest] && steps.passing(done | rest) & (1 << last) != 0
            });
            if is_round[round] && came_from[done | round].is_none() {
                came_from[done | round] = Some(done);
                queue.push_back(done | round);
            }
        }
    }
    let (mut rounds, mut done) = (Vec::new(), all);
    while let Some(earlier) = came_from[done] {
        rounds.push(places(done & !earlier).map(|place| part[place]).collect());
        done = earlier;
    }
    rounds.reverse();
    Some(rounds)
}

struct Steps<'a, 'b> {
    trial: &'a mut Trial<'b>,
    part: &'a [usize],
    passing: Vec<Option<usize>>,
}

impl Steps<'_, '_> {
    /// The changes that may come right after the set `done`.
    fn passing(&mut self, done: usize) -> usize {
        *self.passing[done].get_or_insert_with(|| {
            self.trial.set(self.part, |place| done & (1 << place) != 0);
            let ready =
                self.part.iter().copied().enumerate().filter(|(_, it)| self.trial.is_ready(*it));
            let (places, ready): (Vec<_>, Vec<_>) = ready.unzip();
            let judged = places.into_iter().zip(self.trial.judge_each(&ready));
            judged.filter(|(_, (it, _))| passes(it)).map(|(place, _)| 1 << place).sum()
        })
    }
}

fn places(set: usize) -> impl Iterator<Item = usize> {
    (0..(usize::BITS - set.leading_zeros()) as usize).filter(move |place| set & (1 << place) != 0)
}
