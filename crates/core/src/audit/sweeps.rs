//! Decides when a cube is swept for its denies, and keeps the answers for the other switches' inquiries.
//!
//! A search is often far cheaper than a sweep, and sometimes far dearer. So some classes are swept once
//! searching them has cost about as much as that does.

use std::cell::RefCell;
use std::rc::Rc;

use foldhash::HashMap;
use hopcheck_model::Scope;
use hopcheck_tables::{Budget, Spent, Tables};

use crate::sweep::{self, Denials, SweptClasses};
use crate::{Proved, Sweeping};

/// A sweep is given up at this many times the work that was reckoned for it.
const MOST_OVERRUN: u64 = 64;

pub struct DenialSweeps<'a> {
    proved: &'a dyn Proved,
    pub(super) sweeping: Sweeping,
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
    pub fn new(proved: &'a dyn Proved, sweeping: Sweeping) -> Self {
        Self { proved, sweeping, accounts: RefCell::default(), store: RefCell::default() }
    }

    pub(super) fn account(&self, tables: &Tables, classes: SweptClasses) -> Rc<Account> {
        let new = |classes: &SweptClasses| {
            let (cost, state) = (classes.work(tables), State::Searched { work: 0 }.into());
            Rc::new(Account { classes: classes.clone(), cost, state })
        };
        self.accounts.borrow_mut().entry(classes).or_insert_with_key(new).clone()
    }

    /// The sweep's answer, if it has been made or is due.
    pub(super) fn answer(
        &self,
        account: &Account,
        (tables, scope): (&Tables, &Scope),
        budget: &mut Budget,
    ) -> Result<Option<Rc<Denials>>, Spent> {
        if account.charge(0) {
            let most = account.cost * MOST_OVERRUN;
            let (mut own, allowed) = (Budget(most.min(budget.0)), most.min(budget.0));
            let ground = (tables, scope, self.proved, self.sweeping);
            let swept = account.classes.denials(ground, &mut self.store.borrow_mut(), &mut own);
            budget.0 -= allowed - own.0;
            account.state.replace(match swept {
                Ok(denials) => State::Swept(denials.into()),
                Err(Spent) if allowed == most => State::GivenUp,
                Err(Spent) => return Err(Spent),
            });
        }
        Ok(if let State::Swept(denials) = &*account.state.borrow() {
            Some(denials.clone())
        } else {
            None
        })
    }
}
