//! The routes that all switches have for one prefix.

use std::sync::Arc;

use hopcheck_model::SwitchId;

use super::ActionId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Rule {
    pub switch: SwitchId,
    pub action: ActionId,
}

/// A short list costs 8 bytes a rule. A long one costs 4, plus 2 bits for each switch there is.
#[derive(Debug)]
pub(crate) enum Rules {
    /// In switch order.
    Few(Box<[Rule]>),
    Many(Arc<Packed>),
}

/// Actions in switch order, found by counting the switches before them in a bitmap.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Packed {
    pub(super) form: Form,
    words: Vec<Word>,
    actions: Vec<ActionId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Form {
    Own,
    /// One of the [`Rows`](super::rows::Rows), which counts as the long list that it was.
    SharedMany,
    /// Likewise, of a short list.
    SharedFew,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Word {
    present: u64,
    /// How many rules the earlier words have.
    before: u32,
}

impl Default for Rules {
    fn default() -> Self {
        Self::Few(Box::default())
    }
}

impl Rules {
    pub fn len(&self) -> usize {
        match self {
            Self::Few(rules) => rules.len(),
            Self::Many(packed) => packed.actions.len(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn is_many(&self) -> bool {
        matches!(self, Self::Many(packed) if packed.form != Form::SharedFew)
    }

    #[inline(always)]
    pub fn get(&self, switch: SwitchId) -> Option<ActionId> {
        match self {
            Self::Few(rules) => rules
                .binary_search_by_key(&switch, |rule| rule.switch)
                .ok()
                .map(|place| rules[place].action),
            Self::Many(packed) => packed.get(switch),
        }
    }

    /// Sets or deletes a switch's rule, and returns the one it had. A list that grows past
    /// `most_few` rules is packed, and is unpacked again at half that. It must not be a row.
    pub fn put(
        &mut self,
        switch: SwitchId,
        action: Option<ActionId>,
        most_few: usize,
    ) -> Option<ActionId> {
        let old = match self {
            Self::Few(rules) => put_in_list(rules, switch, action),
            Self::Many(packed) => Arc::make_mut(packed).put(switch, action),
        };
        if self.is_many() && self.len() <= most_few / 2 {
            *self = Self::Few(self.iter().collect());
        } else if !self.is_many() && self.len() > most_few {
            *self = Self::Many(Packed::of(self.iter(), Form::Own).into());
        }
        old
    }

    /// The rules in switch order.
    pub fn iter(&self) -> impl Iterator<Item = Rule> + '_ {
        let (few, words, actions): (&[Rule], &[Word], &[ActionId]) = match self {
            Self::Few(rules) => (rules, &[], &[]),
            Self::Many(packed) => (&[], &packed.words, &packed.actions),
        };
        let switches = (0u32..)
            .zip(words)
            .flat_map(|(word, bits)| ones(bits.present).map(move |bit| word * 64 + bit));
        let many = switches
            .zip(actions)
            .map(|(switch, &action)| Rule { switch: SwitchId(switch), action });
        few.iter().copied().chain(many)
    }

    /// Like `iter().any(..)`, but with the short list's loop kept tight.
    #[inline]
    pub fn any(&self, test: impl FnMut(Rule) -> bool) -> bool {
        match self {
            Self::Few(rules) => rules.iter().copied().any(test),
            Self::Many(_) => self.iter().any(test),
        }
    }

    pub fn shrink_to_fit(&mut self) {
        if let Self::Many(packed) = self {
            // A copy, since the allocator would leave a list that shrinks a little where it is.
            *packed = Packed::clone(packed).into();
        }
    }
}

/// The places of the set bits, lowest first.
pub(crate) fn ones(mut bits: u64) -> impl Iterator<Item = u32> {
    std::iter::from_fn(move || {
        let lowest = (bits != 0).then(|| bits.trailing_zeros());
        bits &= bits.wrapping_sub(1);
        lowest
    })
}

fn put_in_list(
    rules: &mut Box<[Rule]>,
    switch: SwitchId,
    action: Option<ActionId>,
) -> Option<ActionId> {
    match (rules.binary_search_by_key(&switch, |rule| rule.switch), action) {
        (Ok(place), Some(action)) => Some(std::mem::replace(&mut rules[place].action, action)),
        (Ok(place), None) => {
            let old = rules[place].action;
            *rules = [&rules[..place], &rules[place + 1..]].concat().into();
            Some(old)
        }
        (Err(place), Some(action)) => {
            *rules = [&rules[..place], &[Rule { switch, action }], &rules[place..]].concat().into();
            None
        }
        (Err(_), None) => None,
    }
}

impl Packed {
    /// The rules must be in switch order.
    pub(super) fn of(rules: impl Iterator<Item = Rule>, form: Form) -> Self {
        let (mut words, mut actions) = (Vec::new(), Vec::with_capacity(64));
        for Rule { switch, action } in rules {
            words
                .resize(switch.index() / 64 + 1, Word { present: 0, before: actions.len() as u32 });
            words[switch.index() / 64].present |= 1 << (switch.index() % 64);
            actions.push(action);
        }
        Self { form, words, actions }
    }

    /// Where the switch's action is, or where it would go.
    #[inline]
    fn place(word: Word, bit: usize) -> usize {
        let earlier = if word.present == u64::MAX {
            bit
        } else {
            (word.present & ((1 << bit) - 1)).count_ones() as usize
        };
        word.before as usize + earlier
    }

    #[inline(always)]
    fn get(&self, switch: SwitchId) -> Option<ActionId> {
        let (word, bit) = (*self.words.get(switch.index() / 64)?, switch.index() % 64);
        (word.present >> bit & 1 == 1).then(|| self.actions[Self::place(word, bit)])
    }

    fn put(&mut self, switch: SwitchId, action: Option<ActionId>) -> Option<ActionId> {
        let (index, bit) = (switch.index() / 64, switch.index() % 64);
        if index >= self.words.len() {
            self.words.resize(index + 1, Word { present: 0, before: self.actions.len() as u32 });
        }
        let place = Self::place(self.words[index], bit);
        let (old, shift) = match (self.words[index].present >> bit & 1 == 1, action) {
            (true, Some(action)) => {
                return Some(std::mem::replace(&mut self.actions[place], action));
            }
            (false, None) => return None,
            (true, None) => (Some(self.actions.remove(place)), -1),
            (false, Some(action)) => {
                // Doubling would leave most of these lists, the bulk of all memory, half empty.
                if self.actions.len() == self.actions.capacity() {
                    self.actions.reserve_exact(self.actions.len() / 8 + 16);
                }
                self.actions.insert(place, action);
                (None, 1)
            }
        };
        self.words[index].present ^= 1 << bit;
        for later in &mut self.words[index + 1..] {
            later.before = later.before.wrapping_add_signed(shift);
        }
        old
    }
}
