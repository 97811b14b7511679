//! Every short sequence of a scene's operations.
//!
//! Most of the engine's bugs took two or three particular operations in a row, or two in one step. Random
//! steps seldom draw those. A *scene* is a tiny case whose turns are no history, but a list to choose from.

use hopcheck_model::Step;

use crate::random::number_changes;
use crate::{Case, Turn, Way};

pub struct Scenes(pub Vec<Case>);

impl Scenes {
    /// How many sequences have up to so many operations. They are numbered from the shortest.
    pub fn count(&self, longest: u32) -> u64 {
        (1..=longest).flat_map(|length| self.0.iter().map(move |it| count(it, length))).sum()
    }

    /// It has no turns if they don't fit, as when a link is removed twice.
    pub fn sequence(&self, number: u64) -> Case {
        let mut left = number;
        let mut all = (1..).flat_map(|length| self.0.iter().map(move |it| (it, length)));
        let is_it = |&(scene, length): &(&Case, u32)| {
            left.checked_sub(count(scene, length)).inspect(|&rest| left = rest).is_none()
        };
        let (scene, length) = all.find(is_it).expect("they are endless");
        let mut choose = |choices: usize| {
            let chosen = left % choices as u64;
            left /= choices as u64;
            chosen as usize
        };
        let mut steps = Vec::<Step>::new();
        for _ in 0..length {
            let own = scene.turns[choose(scene.turns.len())].step.clone();
            match steps.last_mut().filter(|_| choose(2) == 1) {
                Some(last) => {
                    last.edits.extend(own.edits);
                    last.changes.extend(own.changes);
                }
                None => steps.push(own),
            }
        }
        let turns = steps.into_iter().map(|step| Turn { way: Way::Judge, step }).collect();
        let low_thresholds = number.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32);
        let mut case = Case { turns, low_thresholds, ..scene.clone() };
        number_changes(&mut case.turns);
        if case.networks().is_none() {
            case.turns.clear();
        }
        case
    }
}

/// Each operation but the first begins a step, or joins the one before it.
fn count(scene: &Case, length: u32) -> u64 {
    (scene.turns.len() as u64).saturating_pow(length).saturating_mul(1 << (length - 1))
}
