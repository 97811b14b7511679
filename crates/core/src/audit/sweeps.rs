//! Decides when a cube is swept for its denies, and keeps the answers for the other switches' inquiries.
//!
//! A search is often far cheaper than a sweep, and sometimes far dearer. So some classes are swept once
//! searching them has cost about as much as that does.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use foldhash::HashMap;
use hopcheck_model::{Scope, SwitchId};
use hopcheck_tables::{Budget, Cube, Tables};

use crate::sweep::{self, Classes, Denials, SweptClasses};
use crate::{Proved, Sweeping};

/// A sweep is given up at this many times the work that was reckoned for it.
const MOST_OVERRUN: u64 = 64;
/// Inquiries about single classes share the sweep of a prefix with up to this many.
const MOST_NEIGHBOURS: u32 = 16_000;

pub struct DenialSweeps<'a> {
    proved: &'a dyn Proved,
    pub(super) sweeping: Sweeping,
    work_left: Cell<u64>,
    accounts: RefCell<HashMap<SweptClasses, Rc<Account>>>,
    store: RefCell<sweep::Store>,
}

pub(super) struct Account {
    classes: SweptClasses,
    cost: u64,
    state: RefCell<State>,
}

enum State {
    Searched { work: u64 },
    Swept(Rc<Denials>),
    GivenUp,
}

impl Account {
    /// Notes some work of a search, and says whether the sweep is now due.
    pub fn charge(&self, more: u64) -> bool {
        let State::Searched { work } = &mut *self.state.borrow_mut() else { return false };
        *work += more;
        *work >= self.cost
    }
}

impl<'a> DenialSweeps<'a> {
    /// They serve many inquiries, so they have some `work` of their own.
    pub fn new(proved: &'a dyn Proved, sweeping: Sweeping, work: u64) -> Self {
        let (accounts, store) = Default::default();
        Self { proved, sweeping, work_left: work.into(), accounts, store }
    }

    pub(super) fn account(&self, tables: &Tables, classes: SweptClasses) -> Rc<Account> {
        let new = |classes: &SweptClasses| {
            let (cost, state) = (classes.work(tables), State::Searched { work: 0 }.into());
            Rc::new(Account { classes: classes.clone(), cost, state })
        };
        self.accounts.borrow_mut().entry(classes).or_insert_with_key(new).clone()
    }

    pub(super) fn open_account(&self, classes: &SweptClasses) -> Option<Rc<Account>> {
        self.accounts.borrow().get(classes).cloned()
    }

    /// That of the classes around a cube, outside the fence, if it has just one.
    pub(super) fn account_around(
        &self,
        tables: &Tables,
        cube: &Cube,
        trusts_zones: bool,
    ) -> Option<Rc<Account>> {
        let (layers, dest) = (&tables.layers, cube.dest()?);
        let class = Some(layers.over(dest)).filter(|&it| layers.count_inside(dest, it, 1) == 0)?;
        let around =
            layers.outward(class).take_while(|&it| layers[it].inner <= MOST_NEIGHBOURS).last()?;
        let cubes = vec![layers[around].dest.into()];
        Some(self.account(
            tables,
            SweptClasses { cubes, is_fenced: false, classes: Classes::All, trusts_zones },
        ))
    }

    /// The only switches whose denies may be causes for a cube outside the fence, if a sweep has shown that.
    pub fn deniers(
        &self,
        tables: &Tables,
        cube: &Cube,
        trusts_zones: bool,
    ) -> Option<Vec<SwitchId>> {
        let account = self.account_around(tables, cube, trusts_zones)?;
        let State::Swept(denials) = &*account.state.borrow() else { return None };
        Some(denials.within(tables.layers.over(cube.dest()?))?.collect())
    }

    /// The sweep's answer, if it has been made or is due.
    pub(super) fn answer(
        &self,
        account: &Account,
        tables: &Tables,
        scope: &Scope,
    ) -> Option<Rc<Denials>> {
        if account.charge(0) {
            let allowed = (account.cost * MOST_OVERRUN).min(self.work_left.get() / 2);
            let (ground, mut budget) =
                ((tables, scope, self.proved, self.sweeping), Budget(allowed));
            let swept = account.classes.denials(ground, &mut self.store.borrow_mut(), &mut budget);
            self.work_left.update(|left| left - (allowed - budget.0));
            account.state.replace(swept.map_or(State::GivenUp, |it| State::Swept(it.into())));
        }
        if let State::Swept(denials) = &*account.state.borrow() {
            Some(denials.clone())
        } else {
            None
        }
    }
}
