//! Gated steps that end where the switch stands.
//!
//! They may be a plan that is yet to be installed, or a change that was taken back, and nothing tells
//! which. So if the switch takes one, that is reported like any other write. The steps after it may
//! then follow or not, and their packets are unmodelled until they have, or are given up.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hopcheck_model::{Op, Tables, Unmodelled};

use crate::names::View;

const ID_BEGINS: &str = "gated steps ";
const WHY: &str = "the switch has taken one, and the rest may follow or have been taken back";

#[derive(Default)]
pub struct Undone {
    all: Vec<Steps>,
    last_number: u64,
}

struct Steps {
    /// Two or more, for one key.
    steps: Vec<Op>,
    since: Instant,
    /// For the ids of their rules.
    number: u64,
    /// The switch stands at the first.
    is_amid: bool,
}

impl Undone {
    pub fn ops(&self) -> impl Iterator<Item = &Op> {
        self.all.iter().flat_map(|it| &it.steps)
    }

    pub fn add(&mut self, steps: Vec<Op>, since: Instant) {
        if steps.len() > 1 {
            self.last_number += 1;
            self.all.push(Steps { steps, since, number: self.last_number, is_amid: false });
        }
    }

    /// Gives back the steps for some keys.
    pub fn take(&mut self, is_wanted: impl Fn(&Op) -> bool) -> Vec<Op> {
        self.all.extract_if(.., |it| is_wanted(&it.steps[0])).flat_map(|it| it.steps).collect()
    }

    pub fn give_up(&mut self, patience: Duration, now: Instant) {
        self.all.retain(|it| now - it.since < patience);
    }

    /// Says whether there were any.
    pub fn give_up_those_begun(&mut self) -> bool {
        self.all.extract_if(.., |it| it.is_amid).count() > 0
    }

    /// Forgets the steps that the switch has passed, and returns the rules that must stand now.
    pub fn follow(&mut self, switch: View) -> Tables {
        self.all.retain_mut(|Steps { steps, is_amid, .. }| {
            let Some(at) = steps.iter().position(|it| switch.shows(it)) else { return false };
            let is_at_the_end = steps.last().is_some_and(|it| switch.shows(it));
            match (is_at_the_end, std::mem::replace(is_amid, !is_at_the_end)) {
                (false, _) => drop(steps.drain(..at)),
                (true, true) => drop(steps.drain(..=at)),
                (true, false) => {}
            }
            steps.len() > 1
        });
        let mut rules = Tables::default();
        for Steps { steps, number, .. } in self.all.iter().filter(|it| it.is_amid) {
            for ((matching, hook), part) in switch.packets_of(steps).into_iter().zip(1..) {
                let (id, why) = (format!("{ID_BEGINS}{number}.{part}").into(), WHY.into());
                rules.apply(&Op::SetUnmodelled(Arc::new(Unmodelled { id, matching, hook, why })));
            }
        }
        rules
    }
}

/// Those of the rules that [`Undone::follow`] has made.
pub fn rules_in(tables: &Tables) -> Tables {
    let own = tables.unmodelled.iter().filter(|it| it.0.starts_with(ID_BEGINS));
    let unmodelled = own.map(|(id, rule)| (id.clone(), rule.clone())).collect();
    Tables { unmodelled, ..Tables::default() }
}
