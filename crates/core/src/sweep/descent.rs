//! Goes down the tree of prefixes, and visits only the classes that differ where it matters.
//!
//! A class is cleared by a [local](super::local) argument, or else as a lane. Either leaves
//! [claims](super::claims), and the longer prefixes that break one are its *exceptions*. They are found by a
//! scan, or from the other end: each action that fails a claim lists its routes.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};

use foldhash::HashMap;
use hopcheck_model::SwitchId;
use hopcheck_tables::{ActionId, Dest, LayerId, Side, Tables, User};

use super::claims::{Claim, Claims};
use super::local::Local;
use super::values::empty;
use super::{GaveUp, Run, Stop};
use crate::Kinds;

/// How many listed rules cost as much as a scanned class.
const LISTED_PER_CLASS: usize = 4;
/// A first scan goes on for as long as each layer that it looks at spares it so many.
const SPARED_PER_LOOK: usize = 64;
/// What a lane is taken to cost before any has been judged, and for how many an argument may fail at first.
const WORK_PER_LANE: usize = 64;
const FIRST_TRIES: usize = 8;

/// The layers inside one suspect that may break a claim. It only grows while that is swept.
#[derive(Default)]
pub(super) struct Listing {
    layers: BTreeMap<Dest, LayerId>,
    /// By layer, whether it has been looked at for those.
    is_seen: Vec<bool>,
    seen: Vec<LayerId>,
    /// The actions whose routes aren't among them, at the switches that have had a claim.
    unlisted: HashMap<SwitchId, Vec<ActionId>>,
    has_the_edits: bool,
    /// How many classes have been scanned that a listing would have spared.
    scanned: usize,
}

/// Whether it pays to argue about a small layer, or to give it a lane at once.
pub(super) struct Payoff {
    credit: usize,
    pub work_per_lane: usize,
}

impl Default for Payoff {
    fn default() -> Self {
        Self { credit: FIRST_TRIES * WORK_PER_LANE, work_per_lane: WORK_PER_LANE }
    }
}

/// The one changed switch, if the step only writes its routes. A longer route there hides the change.
fn sole_switch(tables: &Tables) -> Option<SwitchId> {
    let delta = &tables.delta;
    let only_routes =
        delta.filters.is_empty() && delta.groups.is_empty() && delta.rewired.is_empty();
    (only_routes && delta.switches.len() == 1).then(|| delta.switches[0])
}

impl Listing {
    pub fn clear(&mut self) {
        self.layers.clear();
        self.seen.drain(..).for_each(|it| self.is_seen[it.index()] = false);
        empty(&mut self.unlisted);
        (self.has_the_edits, self.scanned) = (false, 0);
    }

    /// Adds all inside a prefix that may break the claims, unless that takes more than so many rules.
    fn extend(
        &mut self,
        tables: &Tables,
        claims: &Claims,
        (dest, most): (Dest, usize),
        work: &mut usize,
    ) -> bool {
        let edits = if self.has_the_edits { &[] } else { &tables.delta.routes[..] };
        let (mut failing, mut rules, sole) = (Vec::new(), edits.len(), sole_switch(tables));
        for id in claims.switches() {
            let actions = &tables.switch(id).actions;
            let unlisted = self.unlisted.entry(id).or_insert_with(|| {
                let own = actions.iter().map(|it| it.0).filter(|_| sole != Some(id));
                let all = own.chain([ActionId::PLACEHOLDER]);
                all.filter(|&it| actions.get(it).user_bound() > 0).collect()
            });
            *work += 1 + unlisted.len() / 2;
            for &action in unlisted.iter().filter(|&&it| !claims.admit_all(tables, id, it)) {
                failing.push((id, action));
                rules += actions.get(action).user_bound();
            }
            if rules > most {
                return false;
            }
        }
        let Self { is_seen, seen, .. } = self;
        let known = seen.len();
        let mut see = |id: LayerId| {
            is_seen.resize(is_seen.len().max(id.index() + 1), false);
            seen.extend((!std::mem::replace(&mut is_seen[id.index()], true)).then_some(id));
        };
        edits.iter().for_each(|it| see(it.layer));
        for own in failing.chunk_by(|a, b| a.0 == b.0) {
            let (id, mut listed) = (own[0].0, own.iter().map(|it| it.1).peekable());
            let users =
                listed.clone().flat_map(|it| tables.switch(id).actions.get(it).listed_users());
            users.filter_map(User::layer).for_each(&mut see);
            self.unlisted.entry(id).or_default().retain(|it| listed.next_if_eq(it).is_none());
        }
        // In this order they lie in memory. A list may name a layer that has gone, which has no parent.
        seen[known..].sort_unstable();
        let new = seen[known..].iter().map(|&id| (&tables.layers[id], id));
        let new = new.filter(|it| it.0.parent.is_some() && dest.contains(it.0.dest));
        let new = new.map(|it| (it.0.dest, it.1));
        match self.layers.len() < seen.len() - known {
            true => self.layers.append(&mut new.collect()),
            false => self.layers.extend(new),
        }
        *work += rules / 8 + (seen.len() - known) * 2;
        self.has_the_edits = true;
        self.scanned = self.scanned.saturating_sub(rules / LISTED_PER_CLASS);
        true
    }

    /// Visits those strictly inside a prefix. `visit` says whether to go on to those inside the one at hand.
    fn visit_inside(&self, dest: Dest, mut visit: impl FnMut(Dest, LayerId) -> bool) {
        let after = |own| self.layers.range((Excluded(own), Included(Dest::host(dest.last()))));
        let (mut rest, mut passed) = (after(dest), None::<Dest>);
        while let Some((&own, &id)) = rest.next() {
            match passed.filter(|it| it.contains(own)) {
                Some(outer) => rest = after(Dest::host(outer.last())),
                None => passed = (!visit(own, id)).then_some(own),
            }
        }
    }
}

impl<const W: usize> Run<'_, '_, '_, W> {
    pub(super) fn all(&mut self) -> Result<(), Stop> {
        let (layers, dest) = (&self.sweep.tables.layers, self.sweep.dest());
        self.block.store.layers.clear();
        self.local.steered.clear();
        self.descend(layers.over(dest), dest, self.sweep.inner)?;
        while !self.local.steered.is_empty() {
            let mut steered = std::mem::take(&mut self.local.steered);
            steered.retain(|it| self.sweep.span.intersection(&it.range()).is_some());
            steered.sort_unstable();
            steered.dedup_by(|inner, outer| outer.contains(*inner));
            let mut last = None;
            for own in steered {
                let class = layers.over(own);
                if last.replace(class) != Some(class) {
                    self.begin_with(class)?;
                }
                self.take_all_inside(own)?;
                self.judge()?;
            }
        }
        self.judge()
    }

    /// Clears a layer's class, and those inside a prefix of it, which are so many.
    fn descend(&mut self, id: LayerId, dest: Dest, inner: usize) -> Result<(), Stop> {
        let layers = &self.sweep.tables.layers;
        if layers.outward(id).any(|it| layers[it].notes.has_rewrites) {
            return Err(GaveUp("rewrite").into());
        }
        let left = self.argue(id, dest)?;
        if !left.is_empty() {
            self.begin_with(id)?;
            // By itself it reads less, so fewer break its claims.
            if inner < self.sweep.settings.fewest_listed || !self.judge_alone(left)? {
                return if inner > 0 { self.take_all_inside(dest) } else { Ok(()) };
            }
        }
        self.take_exceptions(dest, inner)
    }

    /// Returns the kinds that are left, and sets the claims of the others.
    fn argue(&mut self, id: LayerId, dest: Dest) -> Result<Kinds, GaveUp> {
        self.local.claims.clear();
        if !self.may_argue {
            return Ok(self.kinds);
        }
        let mut local = Local::new(self.sweep, self.local, id);
        let left = local.argue(dest, self.kinds);
        self.block.gates.work += local.work;
        self.counts.argued += u64::from(left.is_empty());
        self.block.check_work().map(|()| left)
    }

    /// Judges the one lane for some kinds. If longer prefixes can share what cleared it, it adds the claims.
    fn judge_alone(&mut self, kinds: Kinds) -> Result<bool, Stop> {
        let is_shared = self.judge_for(kinds)?;
        let claims = &mut self.local.claims;
        claims.of_rules.extend(self.block.store.reads.iter().map(|&it| (it, Claim::Walked)));
        self.block.floor.add_claims(claims);
        Ok(is_shared)
    }

    fn take_all_inside(&mut self, dest: Dest) -> Result<(), Stop> {
        let layers = &self.sweep.tables.layers;
        layers.visit_inside_span(dest, self.sweep.span, |it| self.take(it))
    }

    fn take_exceptions(&mut self, dest: Dest, inner: usize) -> Result<(), Stop> {
        if inner == 0 || self.local.claims.is_siteless {
            return Ok(());
        }
        let layers = &self.sweep.tables.layers;
        for id in self.exceptions(dest, inner) {
            if self.take(id)? && layers[id].inner > 0 {
                self.take_all_inside(layers[id].dest)?;
            }
        }
        Ok(self.block.check_work()?)
    }

    /// Clears a layer, or gives it a lane. Says whether those inside it are still to be taken.
    #[inline]
    fn take(&mut self, id: LayerId) -> Result<bool, Stop> {
        let (layer, cube) = (&self.sweep.tables.layers[id], &self.sweep.suspect.cube);
        let (is_large, inner) = (self.sweep.is_a_base(layer), layer.inner as usize);
        if cube.has_gaps() && !cube.overlaps(&layer.dest.into())
            || (inner > 0 || is_large) && self.sweep.passes_over(id, self.kinds)
        {
            self.block.gates.work += 8;
            return Ok(false);
        } else if is_large {
            return self.descend(id, layer.dest, inner).map(|()| false);
        } else if layer.notes.has_rewrites {
            return Err(GaveUp("rewrite").into());
        }
        if self.may_argue && self.payoff.credit >= WORK_PER_LANE {
            let known = self.block.gates.work;
            let is_cleared = self.argue(id, layer.dest)?.is_empty();
            let spared = if is_cleared { self.payoff.work_per_lane * (1 + inner) } else { 0 };
            self.payoff.credit = (self.payoff.credit + spared).saturating_sub(
                self.block.gates.work - known + WORK_PER_LANE * usize::from(!is_cleared),
            );
            if is_cleared {
                return self.take_exceptions(layer.dest, inner).map(|()| false);
            }
        }
        self.payoff.credit += 1;
        self.make_room(layer.parent.expect("it lies inside another"), 1)?;
        self.add(id);
        Ok(true)
    }

    /// The outermost layers inside a prefix that break a claim, in address order.
    fn exceptions(&mut self, dest: Dest, inner: usize) -> Vec<LayerId> {
        let (tables, layers, span) =
            (self.sweep.tables, &self.sweep.tables.layers, self.sweep.span);
        self.local.claims.index(tables);
        let (claims, work, sole) =
            (&self.local.claims, &mut self.block.gates.work, sole_switch(tables));
        *work += claims.len().iter().sum::<usize>() / 2;
        let mut found = Vec::new();
        let look = |id: LayerId, found: &mut Vec<LayerId>, work: &mut usize| {
            let is_hidden = layers[id].inner == 0
                && sole.is_some_and(|it| tables.route(Side::After, id, it).is_some())
                && tables.delta.routes_of(id).is_empty();
            let passes = is_hidden || claims.hold_for(tables, id, work);
            found.extend((!passes).then_some(id));
            passes
        };
        let scan = |mut allowed: usize, found: &mut Vec<LayerId>, work: &mut usize| {
            found.clear();
            layers.visit_inside_span(dest, span, |id| {
                let passes = look(id, found, work);
                let spared = if passes { 0 } else { layers[id].inner as usize / SPARED_PER_LOOK };
                allowed = (allowed + spared).checked_sub(1).ok_or(())?;
                Ok::<_, ()>(passes)
            })
        };
        // Where nearly all that lies inside is inside a few exceptions, a scan is soon over.
        let fewest = self.sweep.settings.fewest_listed;
        if scan(fewest - 1, &mut found, work).is_ok() {
            return found;
        }
        let most = (inner + self.listing.scanned) * LISTED_PER_CLASS * 16 / fewest;
        if self.listing.extend(tables, claims, (self.sweep.dest(), most), work) {
            self.counts.listings += 1;
            found.clear();
            self.listing.visit_inside(dest, |own, id| {
                span.intersection(&own.range()).is_some() && look(id, &mut found, work)
            });
        } else {
            self.listing.scanned += inner;
            self.counts.scanned += inner as u64;
            scan(inner, &mut found, work).expect("there are no more");
        }
        found
    }
}
