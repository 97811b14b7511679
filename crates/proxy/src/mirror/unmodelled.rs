//! The rules of entries that can't be modelled.
//!
//! Each has a digest of what its entries do, and of all that they refer to. So a write that alters
//! that is a change like any other, and gets a verdict.

use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};

use hopcheck_model::{Hook, Match, Op, Unmodelled};
use xxhash_rust::xxh3::Xxh3Default;

use super::Mirror;
use crate::p4::{Action, trimmed};
use crate::pipeline::{EntryKey, Unknown};

impl Mirror {
    pub(super) fn unmodelled(
        &self,
        key: &EntryKey,
        matching: Match,
        hook: Option<Hook>,
        what: Unknown,
    ) -> Op {
        let (id, why) = (self.pipeline.describe(key).into(), self.why(&what, vec![key.clone()]));
        Op::SetUnmodelled(Unmodelled { id, matching, hook, why }.into())
    }

    /// Two spellings of the same entries, such as a write's and a reading's, give the same.
    pub(super) fn why(&self, what: &str, mut keys: Vec<EntryKey>) -> String {
        let mut reached = BTreeSet::new();
        while let Some(key) = keys.pop() {
            if let Some((key, entry)) = self.entries.get_key_value(&key)
                && reached.insert(key)
            {
                keys.extend(self.pipeline.referents(entry));
            }
        }
        let mut digest = Xxh3Default::new();
        for key in reached {
            let entry = &self.entries[key];
            let actions = BTreeSet::from_iter(entry.actions().map(canonical));
            (key, actions, entry.member_id, entry.group_id).hash(&mut digest);
        }
        format!("the proxy can't model {what} (digest {:016x})", digest.finish())
    }
}

fn canonical(action: &Action) -> (u32, BTreeSet<(u32, &[u8])>) {
    (action.action_id, action.params.iter().map(|it| (it.param_id, trimmed(&it.value))).collect())
}
