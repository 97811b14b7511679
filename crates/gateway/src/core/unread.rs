//! Bounds the verdicts that have been made and not yet taken.
//!
//! A window counts lines, which are let in before their witnesses are known, and a witness can be a thousand
//! times its line. So past a few, witnesses wait compressed. If even those are too many, the call that has
//! most is ended, with nothing refused, and its client asks again.

use super::{Core, Failure};

/// Of a core's memory.
pub(super) const MOST_WEIGHT: usize = 256 << 20;
/// This share of it is for witnesses as they came.
const LOOSE_SHARE: usize = 16;

impl Core {
    pub(super) fn packs_witnesses(&self) -> bool {
        self.unread_weight >= self.most_unread_weight / LOOSE_SHARE
    }

    pub(super) fn end_calls_with_too_much_unread(&mut self) {
        while self.unread_weight > self.most_unread_weight {
            let heaviest = self.calls.iter().max_by_key(|&(id, call)| (call.untaken_weight, id));
            self.fail(*heaviest.expect("some call has that weight").0, Failure::Unread);
        }
    }
}
