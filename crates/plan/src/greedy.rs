//! Rounds for a large part, filled one change at a time.

use crate::members::Members;
use crate::trial::Trial;
use crate::{Round, envelope};
use foldhash::HashSet;

/// A change joins a round only if every subset of the members that overlap it has been tried, so it
/// may overlap this many.
const MOST_OVERLAPS: usize = 7;

/// Puts into each round whatever fits. `None` if that leads to a state with no safe step.
pub fn fill_rounds(trial: &mut Trial, part: &[usize]) -> Option<Vec<Round>> {
    trial.set(part, |_| false);
    let (mut rounds, mut left) = (Vec::new(), part.to_vec());
    // The envelope costs a judgement for each change left, so it is tried less often while it fails.
    let (mut next_try, mut pause) = (0, 1);
    while !left.is_empty() {
        let mut round = Round::new();
        if rounds.len() >= next_try && left.len() > MOST_OVERLAPS + 1 {
            round = envelope::start_round(trial, &left);
            if round.len() > MOST_OVERLAPS + 1 {
                let members: HashSet<usize> = round.iter().copied().collect();
                left.retain(|change| !members.contains(change));
                pause = 1;
            } else {
                round.clear();
                (next_try, pause) = (rounds.len() + pause, pause + pause.div_ceil(2));
            }
        }
        let mut members = members_of(trial, &round);
        left.retain(|&change| !joins(trial, &mut members, change));
        let round = members.all;
        if round.is_empty() {
            return None;
        }
        trial.set(&round, |_| true);
        rounds.push(round);
    }
    Some(rounds)
}

/// Cuts a safe order of the part into runs that can each be a round.
pub fn cut_into_rounds(trial: &mut Trial, part: &[usize], order: &[usize]) -> Vec<Round> {
    trial.set(part, |_| false);
    let (mut rounds, mut round) = (Vec::new(), Members::default());
    for &change in order {
        if !joins(trial, &mut round, change) {
            trial.set(&round.all, |_| true);
            rounds.push(std::mem::replace(&mut round, members_of(trial, &[change])).all);
        }
    }
    rounds.push(round.all);
    rounds
}

fn members_of(trial: &Trial, round: &[usize]) -> Members {
    let mut members = Members::default();
    round.iter().for_each(|&it| members.add(it, trial.relations().footprint(it)));
    members
}

/// Adds the change if any order of the round is still safe with it. No member is applied.
///
/// Only the headers that the change touches can fare differently for its joining, and they depend
/// only on the members that overlap it.
fn joins(trial: &mut Trial, round: &mut Members, change: usize) -> bool {
    if !trial.is_ready(change) {
        return false;
    }
    let footprint = trial.relations().footprint(change);
    let Some(mut group) = round.overlapping(footprint, MOST_OVERLAPS) else { return false };
    group.insert(0, change);
    let subsets = 1usize << group.len();
    // Most that fail do so with no other member applied, so that is tried before all the rest.
    let safe = [0..2, 2..subsets].into_iter().filter(|batch| !batch.is_empty()).all(|batch| {
        for applied in batch {
            let is_applied = |place: usize| applied & (1 << place) != 0;
            trial.set(&group, is_applied);
            // Steps that the change has no part in were tried when their own changes joined.
            let next = (0..group.len()).filter(|&it| !is_applied(it) && (it == 0 || is_applied(0)));
            next.for_each(|place| trial.require(group[place]));
        }
        trial.all_passed()
    });
    trial.set(&group, |_| false);
    if safe {
        round.add(change, footprint);
    }
    safe
}
