//! The terms that come and go in the templates, and their roll-outs.

use super::templates::{HIGH_PORTS, TOP_PRIORITY};
use super::{Region, SERVERS, Site, Tier};
use crate::control::{VRF, inside, tagged, v4, v6};
use crate::fabric::Rng;
use crate::kinds::INCONSISTENT;
use crate::rule::{UDP, filter, tcp};
use crate::wave::Planned;
use hopcheck_model::{Action, Expect, Filter, Kind, Match, Op};
use rand::Rng as _;
use rand::seq::SliceRandom;

/// The first slots hold terms for all servers, on the leaves of a whole data centre. The base leaves the next
/// few half rolled out for good.
pub const WIDE_SLOTS: usize = 2;
pub const FIRST_USUAL_SLOT: usize = 6;

#[derive(Clone)]
pub struct Term {
    pub entries: Vec<Filter>,
    /// A rack whose servers it matches.
    pub rack: Site,
    /// Those that have it, or are getting it.
    pub rows: Vec<usize>,
    /// Whether it denies a high port that no other term names. The others overlap at random.
    pub has_own_port: bool,
}

impl Region {
    pub fn term(&self, slot: usize, rng: &mut Rng) -> Term {
        let rack = self.some_rack(rng);
        let (dst, rows) = if slot < WIDE_SLOTS {
            let is_own = |&row: &usize| {
                (self.rows[row].tier, self.rows[row].site.centre) == (Tier::Leaf, rack.centre)
            };
            (v4(SERVERS, 10), (0..self.rows.len()).filter(is_own).collect())
        } else {
            let dst = match rng.random_range(0..3) {
                0 => rack.prefix(SERVERS, Tier::Leaf),
                _ => inside(rack.prefix(SERVERS, Tier::Rack), rng.random_range(24..=32), rng),
            };
            let tier = if rng.random_bool(0.9) { Tier::Leaf } else { Tier::Spine };
            (dst, vec![self.row_above(rack, tier)])
        };
        let has_own_port = slot < FIRST_USUAL_SLOT || rng.random_bool(0.6);
        let (matches, action) = if has_own_port {
            let own = |dst| tcp(HIGH_PORTS.first + slot as u16, Match::route(VRF, dst));
            let twins = [own(dst), own(v6(rack.number())), Match { proto: UDP, ..own(dst) }];
            (twins[..rng.random_range(1..=3)].to_vec(), Action::Deny)
        } else {
            let matches =
                (0..rng.random_range(1..=6)).map(|_| self.service(Some(dst.into()), rng)).collect();
            (matches, if rng.random() { Action::Permit } else { Action::Deny })
        };
        let (priority, version) = (rng.random_range(2..TOP_PRIORITY) | 1, rng.random::<u16>());
        let entry = |(line, matching)| {
            filter(format!("term{slot}v{version}-{line}"), priority, matching, action.clone())
        };
        Term {
            entries: matches.into_iter().enumerate().map(entry).collect(),
            rack,
            rows,
            has_own_port,
        }
    }

    pub fn install_terms(&mut self, rng: &mut Rng) {
        self.terms_at = vec![Vec::new(); self.nodes.len()];
        for slot in 0..self.size.root(8000, 40) {
            let is_stuck = (WIDE_SLOTS..FIRST_USUAL_SLOT).contains(&slot);
            let term = (is_stuck || rng.random()).then(|| self.term(slot, rng));
            for &row in term.iter().flat_map(|term| &term.rows) {
                let switches = &self.rows[row].switches;
                let reached = if is_stuck { switches.len() / 2 } else { switches.len() };
                switches[..reached].iter().for_each(|&switch| self.terms_at[switch].push(slot));
            }
            self.terms.push(term);
        }
    }

    /// Adds the term to a row's switches, or takes it off them. `is_backed` is whether a row below has it.
    pub fn roll(
        &self,
        term: &Term,
        row: usize,
        (adds, is_backed): (bool, bool),
        rng: &mut Rng,
    ) -> Vec<Planned> {
        let mut switches = self.rows[row].switches.clone();
        let last = switches.len() - 1;
        switches[1..last].shuffle(rng);
        if adds != (term.entries[0].action == Action::Deny) {
            switches.reverse();
        }
        let step = |switch| {
            let bind = self.bind(switch);
            let op = |entry: &Filter| {
                if adds { bind(entry.clone()) } else { Op::DeleteFilter { id: entry.id.clone() } }
            };
            tagged("term", switch, term.entries.iter().map(op).collect())
        };
        let mut steps: Vec<_> = switches.into_iter().map(step).collect();
        let expect =
            |it: &Filter| Expect { kind: Kind::Inconsistent, matching: it.matching, intent: None };
        if term.has_own_port && !is_backed {
            (steps[0].kinds, steps[0].expect) =
                (INCONSISTENT, term.entries.iter().map(expect).collect());
        } else {
            steps[0].open = INCONSISTENT;
        }
        steps
    }
}
