//! Drops the suspicions that no real header meets, once a step has had a few that single headers
//! didn't confirm. Until then that would cost more than it saves.

use super::Judge;
use crate::Settings;
use crate::sketch::{Leads, Meanings};
use crate::store::Dest;
use crate::walk::Class;

#[derive(Default)]
pub(super) struct Unreal<'a> {
    unconfirmed: usize,
    /// The head of the latest family.
    head: Option<Class<'a>>,
    meanings: Option<Meanings<'a>>,
}

impl<'a> Unreal<'a> {
    pub fn begin_family(&mut self, head: &Class<'a>) {
        (self.head, self.meanings) = (Some(head.clone()), None);
    }

    pub fn has_unconfirmed(&self) -> bool {
        self.unconfirmed > 0
    }

    pub fn is_misleading(&self, settings: &Settings) -> bool {
        self.unconfirmed >= settings.fewest_together.div_ceil(2)
    }

    pub fn note_unconfirmed(&mut self) {
        self.unconfirmed += 1;
    }
}

impl Judge<'_> {
    /// False if no header to `dest` meets the suspicion behind these leads, which a sketch of the
    /// class gave.
    pub(super) fn is_real(&mut self, leads: &Leads, sketched: &Class, dest: Dest) -> bool {
        let Unreal { unconfirmed, head, meanings } = &mut self.unreal;
        let pays = *unconfirmed >= self.plane.settings.fewest_together / 4;
        let Some(head) = head.as_ref().filter(|head| pays && head.focus == sketched.focus) else {
            return true;
        };
        let meanings = meanings.get_or_insert_with(|| Meanings::new(head.clone()));
        let is_real = meanings.may_hold(&self.walker.sketcher, leads, dest);
        self.walker.hits.suspicion_unreal += u64::from(!is_real);
        is_real
    }
}
