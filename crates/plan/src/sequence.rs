//! Looks for any safe order, one step at a time, backing out of dead ends.

use crate::Stuck;
use crate::script::passes;
use crate::trial::Trial;
use foldhash::HashSet;
use hopcheck_model::Outcome;

/// A safe order of the part, unless there is none or `judgements` run out first.
pub fn search(trial: &mut Trial, part: &[usize], judgements: u64) -> Result<Vec<usize>, Stuck> {
    trial.set(part, |_| false);
    let give_up_at = trial.judged.saturating_add(judgements);
    // The state is the set of applied changes, whatever their order, so a dead end is one for good.
    let mut dead_ends: HashSet<Vec<u64>> = HashSet::default();
    let mut applied = vec![0u64; part.len().div_ceil(64)];
    let flip = |set: &mut [u64], place: usize| set[place / 64] ^= 1 << (place % 64);
    let (mut path, mut longest) = (Vec::<usize>::new(), Vec::new());
    let (mut next, mut all_decided) = (0, true);
    let changes = |places: &[usize]| places.iter().map(|&place| part[place]).collect::<Vec<_>>();
    while path.len() < part.len() {
        if trial.judged >= give_up_at {
            return Err(stuck(trial, part, changes(&longest), false));
        }
        let step = (next..part.len()).find(|&place| {
            flip(&mut applied, place);
            let open = trial.is_ready(part[place]) && !dead_ends.contains(&applied);
            flip(&mut applied, place);
            open && {
                let judgement = trial.judge(part[place]);
                all_decided &= judgement.outcome() != Outcome::Unknown;
                passes(&judgement)
            }
        });
        if let Some(place) = step {
            trial.apply(part[place]);
            flip(&mut applied, place);
            path.push(place);
            next = 0;
            continue;
        }
        if path.len() > longest.len() {
            longest.clone_from(&path);
        }
        dead_ends.insert(applied.clone());
        let Some(place) = path.pop() else {
            return Err(stuck(trial, part, changes(&longest), all_decided));
        };
        trial.take_back(part[place]);
        flip(&mut applied, place);
        next = place + 1;
    }
    Ok(changes(&path))
}

fn stuck(trial: &mut Trial, part: &[usize], done: Vec<usize>, none_exists: bool) -> Stuck {
    trial.set(part, |_| false);
    trial.set(&done, |_| true);
    let ready: Vec<usize> = part.iter().copied().filter(|&change| trial.is_ready(change)).collect();
    let judged =
        trial.judge_each(&ready).into_iter().zip(ready).map(|((it, _), change)| (change, it));
    Stuck {
        none_exists,
        done,
        blocked: judged.filter(|(_, judgement)| !passes(judgement)).collect(),
    }
}
