//! One copy of each list of rules that most switches are in, its *row*.
//!
//! A few dozen routers with a full table have a million prefixes, and few ways of routing them. Two
//! prefixes with the same [`RowId`] have the same rules.

use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::fast::FixedState;
use hashbrown::HashTable;
use hopcheck_model::SwitchId;

use super::rules::{Form, Packed};
use super::{ActionId, Rules};
use crate::Settings;

/// Every write copies and hashes the row, which in a larger network costs too much.
const MOST_SWITCHES: usize = 512;

/// Valid until the routes next change.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct RowId(*const Packed);

#[derive(Debug)]
pub(super) struct Rows {
    rows: HashTable<Arc<Packed>>,
    /// How many prefixes have one of them.
    prefixes: usize,
    fewest_rules: usize,
    /// The most rules that a leaf may have.
    most_few: usize,
}

impl Rules {
    pub fn row(&self) -> Option<RowId> {
        match self {
            Self::Many(packed) if packed.form != Form::Own => Some(RowId(Arc::as_ptr(packed))),
            _ => None,
        }
    }
}

fn hash_of(packed: &Packed) -> u64 {
    FixedState::default().hash_one(packed)
}

impl Rows {
    pub fn new(switches: usize, settings: &Settings) -> Self {
        let most = (switches / 2).max(settings.fewest_together) + 1;
        let fewest_rules = if switches <= MOST_SWITCHES { most } else { usize::MAX };
        Self {
            rows: HashTable::new(),
            prefixes: 0,
            fewest_rules,
            most_few: settings.most_leaf_rules,
        }
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn prefix_count(&self) -> usize {
        self.prefixes
    }

    /// Like [`Rules::put`], for rules that are a row or may come to be one.
    pub fn put(
        &mut self,
        rules: &mut Rules,
        switch: SwitchId,
        action: Option<ActionId>,
    ) -> Option<ActionId> {
        self.unshare(rules);
        let old = rules.put(switch, action, self.most_few);
        self.share(rules);
        old
    }

    pub fn share(&mut self, rules: &mut Rules) {
        if rules.len() < self.fewest_rules {
            return;
        }
        let form = if rules.is_many() { Form::SharedMany } else { Form::SharedFew };
        let packed = Packed::of(rules.iter(), form);
        let entry = self.rows.entry(hash_of(&packed), |it| **it == packed, |it| hash_of(it));
        *rules = Rules::Many(entry.or_insert_with(|| packed.into()).get().clone());
        self.prefixes += 1;
    }

    fn unshare(&mut self, rules: &mut Rules) {
        let (Some(_), Rules::Many(packed)) = (rules.row(), &*rules) else { return };
        if Arc::strong_count(packed) == 2 {
            let entry = self.rows.find_entry(hash_of(packed), |it| Arc::ptr_eq(it, packed));
            entry.expect("a row is in the table").remove();
        }
        *rules = match packed.form {
            Form::SharedFew => Rules::Few(rules.iter().collect()),
            _ => Rules::Many(Packed::of(rules.iter(), Form::Own).into()),
        };
        self.prefixes -= 1;
    }
}
