//! What an `expect` or a waiver retires of the debts that are older than it, and for how long.

use hopcheck_engine::Fields;
use hopcheck_model::{Expect, KeyRange, Kind, Network};

use super::{Account, Debt, Expected, Occasion};
use crate::sweep::Retired;
use crate::sweep::headers::fields_of;
use crate::sweep::moves::{Moves, RouteMove, leads_on};
use crate::sweep::owed::{Ending, Retirement};
use crate::sweep::ranges::{destinations, intersection};

/// A debt remembers the first so many switches that withdrew it on purpose.
const MOST_RETIREMENTS: usize = 8;

impl Account {
    /// The moves of other VRFs' routes, to which this one's addresses may have been leaked.
    pub fn handle_leaked(&mut self, occasion: &Occasion, moves: &[RouteMove]) {
        for moved in moves {
            self.end_retirements(occasion, moved);
            self.withdraw(occasion, moved, |it| it.switch.is_none());
        }
    }

    /// A later `expect` retires a debt if its change withdraws the destination: on the switch that
    /// owes it or was its home, or anywhere if it names no more than the route that was lost.
    pub(super) fn withdraw(
        &mut self,
        occasion: &Occasion,
        moved: &RouteMove,
        is_meant: impl Fn(&Debt) -> bool,
    ) {
        let length = moved.before.map_or(0, |it| it.prefix.length());
        if !moved.is_rerouted || leads_on(moved.after, length) {
            return;
        }
        let (switch, position) =
            (occasion.network.switch_name(moved.switch), occasion.moment.position);
        for matching in occasion.black_holes() {
            let named = matching.dst.map(|it| it.enclosing());
            let within =
                intersection(&destinations(matching, occasion.network), &moved.range.into());
            for &range in within.ranges() {
                let fields = self.sets.of(matching, &[]);
                self.alter(range, fields, |debt| {
                    let is_about_it = debt.debtor() == Some(switch)
                        || debt.switch.is_none() && moved.was_at_home()
                        || named.is_some_and(|it| debt.names.claimed.covers(it));
                    let has_room = debt.retired_by.len() < MOST_RETIREMENTS
                        && debt.retired_by.iter().all(|it| it.switch != *switch);
                    (is_meant(debt) && is_about_it && has_room).then(|| {
                        let mut debt = debt.clone();
                        debt.retired_by.push(Retirement { switch: switch.clone(), length });
                        Some(debt)
                    })
                });
            }
            if let Some(named) = named.filter(|_| !within.ranges().is_empty()) {
                self.retired.push(Retired {
                    position,
                    fields: fields_of(matching),
                    length: named.length(),
                    within,
                });
            }
        }
    }

    pub(super) fn end_retirements(&mut self, occasion: &Occasion, moved: &RouteMove) {
        let switch = occasion.network.switch_name(moved.switch);
        self.alter(moved.range, Fields::ALL, |debt| {
            let is_back =
                |it: &Retirement| it.switch == *switch && leads_on(moved.after, it.length);
            let place = debt.retired_by.iter().position(is_back)?;
            let mut debt = debt.clone();
            debt.retired_by.remove(place);
            Some(Some(debt))
        });
    }

    /// What an expected shut ended is due from the step that opens one of its ports, unless that expects the loss.
    pub(super) fn end_shuts(&mut self, occasion: &Occasion, expected: &Expected, moves: &Moves) {
        for (switch, port) in &moves.opened {
            let Some(port) =
                self.shut.take(&(occasion.network.switch_name(*switch).clone(), port.clone()))
            else {
                continue;
            };
            for (range, &fields) in expected.fields.within(KeyRange::ALL) {
                self.alter(range, fields, |it| it.shut.contains(&port).then_some(None));
            }
            self.alter(KeyRange::ALL, Fields::ALL, |it| {
                let due =
                    || Debt { since: occasion.moment.clone(), shut: Vec::new(), ..it.clone() };
                it.shut.contains(&port).then(|| Some(due()))
            });
        }
    }

    /// A waiver for just a lost prefix says that it is meant to be gone.
    pub fn handle_waiver(&mut self, Expect { kind, matching, .. }: &Expect, network: &Network) {
        let named = matching.dst.and_then(|it| it.as_prefix());
        let Some(dst) = named.filter(|_| *kind == Kind::BlackHole) else { return };
        let fields = self.sets.of(matching, &[]);
        for &range in destinations(matching, network).ranges() {
            self.alter(range, fields, |it| {
                let has_worked = !it.is_a_route && (it.is_due() || it.ending == Ending::Waived);
                let waived = || Debt { ending: Ending::Waived, ..it.clone() };
                it.names.lost.covers(dst).then(|| has_worked.then(waived))
            });
        }
    }
}
