//! Gated steps that end where the switch stands.
//!
//! They may be a plan that is yet to be installed, or a change that was taken back, and nothing tells
//! which. So if the switch takes one, that is reported like any other write. The steps after it may
//! then follow or not, and their packets are unmodelled until they have, or are given up. That stops the
//! gate, and hides no fault: alerts take no account of unmodelled rules.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hopcheck_model::{Name, Op, Tables, Unmodelled};

use crate::names::{View, stands_for};

const ID_BEGINS: &str = "gated steps ";
const WHY: &str = "the switch has taken one, and the rest may follow or have been taken back";

#[derive(Default)]
pub struct Undone {
    all: Vec<Steps>,
    last_number: u64,
    /// The rules that an earlier agent has left standing, until the steps are next followed.
    earlier_rules: Tables,
}

struct Steps {
    /// Two or more, for one key.
    steps: Vec<Op>,
    since: Instant,
    /// For the ids of their rules.
    number: u64,
    /// The switch stands at the first.
    is_amid: bool,
    /// An earlier agent has reported a write of their key. It saw which steps had been installed, which
    /// the record doesn't tell, so they count only if it has left their packets in doubt.
    needs_earlier_rule: bool,
}

impl Undone {
    pub fn ops(&self) -> impl Iterator<Item = &Op> {
        self.all.iter().flat_map(|it| &it.steps)
    }

    pub fn add(&mut self, steps: Vec<Op>, since: Instant) {
        if steps.len() > 1 {
            self.last_number += 1;
            let number = self.last_number;
            self.all.push(Steps {
                steps,
                since,
                number,
                is_amid: false,
                needs_earlier_rule: false,
            });
        }
    }

    /// An earlier agent has reported this.
    pub fn handle_reported(&mut self, ops: &[Op], ports: &[Name]) {
        let reported = HashMap::<_, _>::from_iter(ops.iter().map(|it| (it.written(), it)));
        for Steps { steps, needs_earlier_rule, .. } in self.all.iter_mut().filter(|it| !it.is_amid)
        {
            let Some(&write) = reported.get(&steps[0].written()) else { continue };
            let is_written = |step: &Op| match (write, step) {
                (Op::SetFilter(own), Op::SetFilter(step)) => stands_for(own, step, ports),
                _ => write == step,
            };
            // With no write before it, that is only the agent's own copy of a filter.
            let is_at_the_end = steps.last().is_some_and(is_written);
            if std::mem::replace(needs_earlier_rule, !is_at_the_end) && is_at_the_end {
                steps.drain(..steps.iter().position(is_written).map_or(0, |at| at + 1));
            }
        }
        self.all.retain(|it| it.steps.len() > 1);
    }

    /// The steps that the switch is amid, each with the time since which they are known.
    pub fn begun(&self) -> impl Iterator<Item = (&[Op], Instant)> {
        self.all.iter().filter(|it| it.is_amid).map(|it| (&it.steps[..], it.since))
    }

    /// The last of these for each key whose steps the switch is amid.
    pub fn amid<'a>(&self, ops: &'a [Op]) -> impl Iterator<Item = &'a Op> {
        let keys = self.begun().map(|it| it.0[0].written());
        keys.filter_map(|key| ops.iter().rfind(|it| it.written() == key))
    }

    /// Takes each of the changes that were recorded before this agent's resync.
    pub fn handle_earlier_rules(&mut self, ops: &[Op]) {
        let bears = |op: &&Op| match op {
            Op::SetUnmodelled(rule) => rule.id.starts_with(ID_BEGINS),
            op => matches!(op, Op::DeleteUnmodelled { .. } | Op::Clear),
        };
        ops.iter().filter(bears).for_each(|op| self.earlier_rules.apply(op));
    }

    /// Gives back the steps for some keys.
    pub fn take(&mut self, is_wanted: impl Fn(&Op) -> bool) -> Vec<Op> {
        self.all.extract_if(.., |it| is_wanted(&it.steps[0])).flat_map(|it| it.steps).collect()
    }

    pub fn give_up(&mut self, patience: Duration, now: Instant) {
        self.all.retain(|it| now - it.since < patience);
    }

    /// Forgets the steps that the switch has passed, and returns the rules that must stand now.
    pub fn follow(&mut self, switch: View) -> Tables {
        let earlier = std::mem::take(&mut self.earlier_rules).unmodelled;
        self.all.retain_mut(|Steps { steps, is_amid, needs_earlier_rule, .. }| {
            if std::mem::take(needs_earlier_rule) {
                let packets = switch.packets_of(steps);
                *is_amid =
                    earlier.values().any(|it| packets.contains(&(it.matching, it.hook.clone())));
                if !*is_amid {
                    return false;
                }
            }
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
