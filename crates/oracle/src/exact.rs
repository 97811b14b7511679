//! Sets of headers of one VRF and family, as diagrams over the header's bits.

use crate::bdd::{Bdd, Diagrams, Field};
use foldhash::HashMap;
use hopcheck_model::{Header, Key, Match};
use std::rc::Rc;

const DST: Field = Field { first_var: 0, bits: 128 };
const SRC: Field = DST.then(128);
const PROTO: Field = SRC.then(8);
const SPORT: Field = PROTO.then(16);
const DPORT: Field = SPORT.then(16);
const DSCP: Field = DPORT.then(6);

/// The headers whose first matching entry says `true`.
pub(crate) type List = Rc<[(Match, bool)]>;

/// It may serve many blocks, which then share the work of compiling their lists.
#[derive(Default)]
pub(crate) struct Exact {
    pub diagrams: Diagrams,
    lists: HashMap<List, Bdd>,
}

impl Exact {
    /// The caller has checked the match's VRF and family.
    pub fn matching(&mut self, matching: &Match) -> Bdd {
        let diagrams = &mut self.diagrams;
        let mut set = Bdd::TRUE;
        let numbers = [PROTO, SPORT, DPORT, DSCP].into_iter().zip(matching.intervals());
        for (field, interval) in numbers.rev() {
            let test = diagrams.within(field, &[(interval.first.into(), interval.last.into())]);
            set = diagrams.and(test, set);
        }
        for (field, address) in [(SRC, matching.src), (DST, matching.dst)] {
            let test = address.map_or(Bdd::TRUE, |it| diagrams.masked(field, it.bits, it.mask));
            set = diagrams.and(test, set);
        }
        set
    }

    pub fn list(&mut self, list: &List) -> Bdd {
        if let Some(&set) = self.lists.get(list) {
            return set;
        }
        let set = list.iter().rev().fold(Bdd::FALSE, |later, (matching, value)| {
            let test = self.matching(matching);
            self.diagrams.choose(test, Bdd::constant(*value), later)
        });
        self.lists.insert(list.clone(), set);
        set
    }

    /// The smallest header of `set` whose destination is from `first` to `last_dst`.
    pub fn example(&mut self, set: Bdd, first: Key, last_dst: u128) -> Option<Header> {
        let range = self.diagrams.within(DST, &[(first.dst, last_dst)]);
        let set = Some(self.diagrams.and(set, range)).filter(|set| !set.is_empty())?;
        let value = |field| self.diagrams.smallest(set, field);
        Some(Header {
            src: value(SRC),
            proto: value(PROTO) as u8,
            sport: value(SPORT) as u16,
            dport: value(DPORT) as u16,
            dscp: value(DSCP) as u8,
            ..Header::to(first.vrf, first.family, value(DST))
        })
    }
}
